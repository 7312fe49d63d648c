package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/money/recovery"
)

// An override can take a payer's shard back to before a preimage, while the payee's channel stays current. The hub then asks
// the payee for its receipts by their hashes.

// recentCommitments is how far back both ends look. That is some 20 minutes at 50 payments a second.
const recentCommitments = 1 << 17

func (c *Channel) recentSince() uint64 {
	return max(c.commits.AckedNumber(), recentCommitments) - recentCommitments
}

// searchWork is the Work of SoughtReceipts.
func (c *Channel) searchWork() int { return int(c.commits.AckedNumber()-c.recentSince()) / 16 }

// SoughtReceipts answers a list that seeks some, or returns nil. Like any receipt, they are preimages that the peer has paid for.
func SoughtReceipts(c *Channel, sought []ln.Hash) *lnwire.PaidHTLCs {
	wanted := map[ln.Hash]bool{}
	for _, hash := range sought {
		wanted[hash] = true
	}
	var found []receipt
	for paid := range receiptsOf(c).since(&recovery.Fork{Number: c.recentSince()}) {
		if wanted[paid.Preimage.Hash()] && len(found) < receiptPage {
			found = append(found, paid)
		}
	}
	return c.receiptMessage(found)
}

// RecentOffers has the expiry of each of our recent HTLCs with that hash that has ended, however it did. Dust is left out.
func RecentOffers(c *Channel, hash ln.Hash) (expiries []uint32) {
	prefix, short := aliasKey(keyspace.PenaltyHistory, c.Alias), hashes.RIPEMD160(hash)
	c.env.Store.Scan(prefix, historyKey(c.Alias, c.recentSince()), func(key, value []byte) bool {
		list, _ := readPast(key[len(prefix):], value)
		for _, h := range list {
			if h.Offered && h.ShortHash == short {
				expiries = append(expiries, h.Expiry)
			}
		}
		return true
	})
	return expiries
}
