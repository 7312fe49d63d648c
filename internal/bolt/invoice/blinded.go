package invoice

import (
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// bLIP 39 has a field for each blinded path, and a feature that says so.
const tagPath, featurePaths = 20, 262

func (inv *Invoice) readPath(data []byte) error {
	var path ln.PaymentPath
	c := lnwire.NewReader(data)
	usable := layoutPath(c, &path)
	if c.Err() != nil {
		return fmt.Errorf("a blinded path is malformed: %w", c.Err())
	}
	if len(path.Path.Hops) == 1 && path.MaxHTLC == 0 { // lnd states no limits for a path that has no channel in it.
		path.MaxHTLC = ln.MaxMoney.Msat()
	}
	if usable && len(inv.Paths) < ln.MaxPaymentPaths {
		path.Path.Introduction.Node = path.Path.Hops[0].Node
		inv.Paths = append(inv.Paths, path)
	}
	return nil
}

// layoutPath differs from BOLT 12's layout. The first hop has the introduction node's own id, since a payer needs no other.
func layoutPath(c *lnwire.Coder, p *ln.PaymentPath) (usable bool) {
	usable = c.PayInfo(p)
	c.Fixed(p.Path.Key[:])
	c.BlindedHops(&p.Path.Hops, func(data *[]byte) {
		size := uint64(len(*data))
		c.BigSize(&size)
		c.Sized(data, int(min(size, MaxLength)))
	})
	return usable
}
