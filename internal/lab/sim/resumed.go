package sim

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// checkResumable holds a phone with a vault to this: once its hub has a preimage, whichever device goes on will claim that HTLC.
func (k *link) checkResumable(e *end, message lnwire.Message) {
	if k.tenant == nil {
		return
	}
	switch m := message.(type) {
	case *lnwire.UpdateFulfillHTLC:
		hash := m.Preimage.Hash()
		if p := e.byHash[hash]; p != nil && p.intent == holdThenSettle && k.judgedByVault() {
			e.count("settled holds held against the vault")
			if !bytes.Contains(k.tenant.kept.Rows(group.Shard(0)).Get(append([]byte(keyspace.Invoices), hash[:]...)), m.Preimage[:]) {
				e.fail("%v shows the preimage of the hold invoice of %v, which its vault lacks", e, p)
			}
		}
	case *lnwire.UpdateFailHTLC:
		if e.hub.sound() && k.keeper.rollbacks == 0 && slices.Contains(e.other().paidOffers, m.HTLC) {
			e.fail("%v gives back HTLC %d, whose preimage its hub has had", e, m.HTLC)
		}
	}
}
