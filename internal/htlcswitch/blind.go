package htlcswitch

import (
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// A shard that cannot see the chain cannot tell whether an HTLC has expired, or its channel has closed. Each
// shard that a new one passes asks for itself, since they may run on different machines. Those in flight go on.

// blindFailure is what the payer's node reports as retryable.
var blindFailure = onion.Failure{Code: onion.TemporaryNodeFailure}

func (sw *Switch) blind() *op.Error {
	if reason := sw.channels.Blind(); reason != "" {
		return op.Errorf(op.Unavailable, "the node cannot see the chain: %s", reason)
	}
	return nil
}

// unable says why no payment may begin here. A machine that is short of disk space, too, only finishes those that it has.
func (sw *Switch) unable() *op.Error {
	if sw.cfg.ShortOfSpace != nil && sw.cfg.ShortOfSpace() {
		return op.Errorf(op.Unavailable, "the node's disk is nearly full")
	}
	return sw.blind()
}

func (sw *Switch) receiveIfSeeing(p *part, terms partTerms) {
	if sw.channels.Blind() != "" {
		sw.fail(p.From, blindFailure)
		return
	}
	sw.receive(p, terms)
}
