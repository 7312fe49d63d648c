package sim

import (
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

// recoverProved has the operators of restored nodes order a recovery now and then, since a peer's proof can halt one at any time.
func (w *world) recoverProved() {
	const every = 10 * time.Second
	for _, n := range w.nodes {
		if w.now%every < surveyEvery && n.amnesiac && n.evidence != recovery.Stale && !n.gone {
			for index := range n.groups() {
				n.call(index, &op.Recover{}, nil)
			}
		}
	}
}
