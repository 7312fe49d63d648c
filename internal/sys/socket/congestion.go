package socket

// Segments counts the packets of a TCP connection, over its life.
type Segments struct {
	// Carried have been acknowledged, or have come with data.
	Carried uint32
	// Lost were sent again, not counting those that proved needless, or came ahead of one that is missing.
	Lost uint32
}
