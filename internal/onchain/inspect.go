package onchain

import "harborlane.example/spliced/internal/codec"

// State encodes what the Closer would have stored, if it were to act now.
func (c *Closer) State() []byte { return codec.Marshal(&c.state) }
