package op

import (
	"bytes"
	"slices"
)

// AllowedScripts, if there are any, are the only ones that a caller may have the node pay on chain.
// Whatever signs such a payment checks it, since a request may be older than the list.
type AllowedScripts [][]byte

// Check refuses a script that is not listed. An empty one stands for the node's own wallet.
func (a AllowedScripts) Check(script []byte) *Error {
	if len(a) == 0 || len(script) == 0 || slices.ContainsFunc(a, func(s []byte) bool { return bytes.Equal(s, script) }) {
		return nil
	}
	return BadField("address", "is not in wallet.allowed_addresses")
}
