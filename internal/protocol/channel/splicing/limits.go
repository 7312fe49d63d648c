package splicing

import (
	"time"

	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/splice"
)

const (
	maxCandidates = splice.MaxCandidates
	// askTimeout is how long a member signs for a candidate that it has not been asked to complete.
	askTimeout = 30 * time.Second
	// partTimeout is how long coins stay promised to a settlement that has gone quiet.
	partTimeout = 60 * time.Second
	// maxTries bounds the pauses in a row that one standard splice or bump may cause by timing out.
	maxTries = 3
	// maxLockAhead allows for a peer that has seen a few more blocks than we have.
	maxLockAhead = 6
)

// limits bound what a splice may add to the cost of a close. That is the same for every peer.
var limits = risk.Default
