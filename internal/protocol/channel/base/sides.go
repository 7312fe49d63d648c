package base

// Sides says who has announced something that both must.
type Sides uint8

const (
	ByUs Sides = 1 << iota
	ByPeer
	ByBoth = ByUs | ByPeer
)

func (s Sides) Has(who Sides) bool { return s&who == who }
