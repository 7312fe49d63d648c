package bench

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/workload"
)

// Channels are opened, and read for the audit, by a pipeline that takes one more turn of peers in each round.
// A run whose peers all stay is a pipeline of a single turn. These are the rounds from a turn's first to each of its steps.
const (
	toBoot    = 0
	toConnect = 1
	// toHub is when the hub opens the channels, or its ends are read.
	toHub = 2
	// toReport is when the peers' ends are read.
	toReport = 3
	// toConfirm is when new channels can be used, since a block follows each round of opening.
	toConfirm = toHub + chain.FinalDepth
)

const (
	// turnsOfRoom is one more than are ever connected at once, since peers fall unevenly on the hub's machines.
	turnsOfRoom = toConfirm - toConnect + 2
	// largestTurn is the default if the hub has the room. Its channels take half a block.
	largestTurn = 12_000
	// mostlyOffline is the share of their time online under which phones come in turns by default.
	mostlyOffline = 0.1
)

func (l *layout) inTurns() bool { return l.TurnSize > 0 }

func (l *layout) turns() int {
	if !l.inTurns() {
		return 1
	}
	return ceilDiv(l.peers, l.TurnSize)
}

func (l *layout) turnOf(n int) workload.Turn {
	if !l.inTurns() {
		return workload.Turn{End: l.peers}
	}
	return workload.Turn{First: n * l.TurnSize, End: min((n+1)*l.TurnSize, l.peers)}
}

func (l *layout) hasTurn(n int) bool { return 0 <= n && n < l.turns() }
