package replica

import (
	"fmt"
	"os"
)

// retirement is a file beside the last word, which is there from when the machine hears that it is drained. The others
// will stop dialling it, so nobody else would tell its old disk of the machines that have replaced it.
type retirement struct {
	// path is empty on a host without such memory.
	path           string
	noted, retired bool
}

// note tries again at the next call if it fails.
func (r *retirement) note(retired bool) {
	if r.path == "" || r.noted && r.retired == retired {
		return
	}
	if r.retired = retired; retired {
		r.noted = os.WriteFile(r.path, nil, 0o600) == nil
	} else {
		r.noted = os.RemoveAll(r.path) == nil
	}
}

// refusal is for a disk that has gone back, if only to before its first start.
func (r *retirement) refusal() error {
	if _, err := os.Stat(r.path); err == nil {
		return fmt.Errorf("this machine was drained, and its directory has gone back since, so it could run as a second hub; "+
			"destroy it, or if the machines that replaced it are lost for good, delete %s and start again", r.path)
	}
	return nil
}
