package splicing

import (
	"errors"

	"harborlane.example/spliced/internal/contract/op"
)

var errNotAllowed = errors.New("its address is not in wallet.allowed_addresses")

// forbidden reports whether the settings bar the address that it pays. They cannot recall a signature that we have given.
func (r *request) forbidden() bool { return r.sp.node.Allowed.Check(r.Script) != nil && !r.bound() }

// FailForbidden ends such requests before anything more is signed for them.
func (sp *Splicer) FailForbidden() {
	if len(sp.node.Allowed) == 0 || sp.Forgetful() {
		return
	}
	for r := range sp.unfinished {
		if r.forbidden() {
			r.drop(op.SpliceFailed, errNotAllowed.Error())
		}
	}
}
