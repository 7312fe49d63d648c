package onchain

import "harborlane.example/spliced/internal/base/codec"

// State encodes what the Monitor would have stored, if it were to act now.
func (c *Monitor) State() []byte { return codec.Marshal(&c.state) }
