package channel

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// These functions read a channel from a replica that is not running it, for package breach. They write nothing, and
// need only the Env's Store, Ring and Curve.

// StoredFundings lists the outputs that a commitment of the channel could spend, and reports whether it is on chain already.
func StoredFundings(env *Env, alias ln.ShortID) (fundings []wire.OutPoint, onChain bool) {
	c := Decode(env, alias)
	if c == nil || c.Recovers() {
		return nil, false
	}
	return c.AppendFundings(nil), c.resolver() != nil
}

// StoredMonitor returns the channel's Monitor, or the one that it would get if it went on chain now. It is only good
// for Monitor.Punish. The result is nil if there is no such channel.
func StoredMonitor(env *Env, alias ln.ShortID) *onchain.Monitor {
	c := Decode(env, alias)
	if c == nil {
		return nil
	}
	r := c.resolver()
	if r == nil {
		r = &resolver{c: c}
		r.start(c.snapshot())
	}
	if r.frozen.Sweep == nil {
		r.frozen.Sweep = onchain.FallbackScript(env.Ring)
	}
	return r.monitor
}
