package sim

import (
	"slices"
	"strings"

	"harborlane.example/spliced/internal/contract/op"
)

// listedFailures are the reasons that the manual gives for the failure of a splice that was accepted.
var listedFailures = []string{
	"after 144 blocks", "the peer never finished signing",
	"the channel is closing", "the channel closed", "state was lost",
	"the wallet cannot fund", "is above the limit", "with its fee of", "reserve",
	"the hub refuses it", "the peer refuses it",
}

// checkFailure holds honest nodes to the rule that a request outlasts whatever may pass.
func (l *life) checkFailure(s *op.Splice) {
	listed := slices.ContainsFunc(listedFailures, func(reason string) bool { return strings.Contains(s.Reason, reason) })
	listed = listed || strings.HasPrefix(s.Key, "arrival ") && strings.Contains(s.Reason, "settlements came to nothing")
	if s.Status == op.SpliceFailed && !listed && !l.anyUnsound() {
		l.fail("%v failed a splice that it had accepted: %s", l, s.Reason)
	}
}
