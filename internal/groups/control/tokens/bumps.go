package tokens

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// Spends is the wallet, which may later pay more for a token's transaction than its call did.
type Spends interface {
	// Attribute has a call's part in the unasked bumps of a transaction reported under a name. It ignores one that is not the wallet's own.
	Attribute(id chainhash.Hash, cost ln.Sat, name string)
}

// attribute follows the success of a call that is charged.
func (r *Registry) attribute(call *op.AuditRecord) {
	if id, err := chainhash.NewHashFromStr(call.Reference); err == nil {
		r.spends.Attribute(*id, call.Cost.Sat(), call.Token)
	}
}

// ChargeBump counts a fee that the wallet has paid for a token. It is never refused, since the wallet's change waits
// for that transaction too, but it leaves that much less for the token's next calls.
func (r *Registry) ChargeBump(name string, fee ln.Sat) {
	r.addSpent(name, fee.Msat())
	id := binary.BigEndian.AppendUint64(nil, r.env.Rand().Uint64())
	r.date(id, &charge{Token: name, Amount: fee.Msat(), Done: true}, r.env.Now())
}
