package shard

import (
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Deadlines are the blocks that a node leaves itself to act on chain.
type Deadlines struct {
	// Punish is how long a peer's commitment waits, and Claim the least left on a payment to us.
	Punish uint16
	Claim  uint32
}

// A server is always running. A phone may be opened once a day, or be left off for two weeks.
var (
	ServerDeadlines = Deadlines{Punish: channel.ServerDelay, Claim: switchkit.DefaultFinalDelta}
	PhoneDeadlines  = Deadlines{Punish: channel.PhoneDelay, Claim: 144}
)

// lookAtChain begins a Step with the chain as it is now.
func (s *shard) lookAtChain() {
	awake := s.blocks.Awake()
	s.blocks.Look()
	s.shared.Tip, s.shared.Announced, s.shared.ChainUnsynced = s.blocks.Tip(), s.blocks.Announced(), s.blocks.ChainUnsynced() != ""
	s.shared.Guessing, s.shared.Unpriced = s.blocks.Guessing(), s.blocks.Unpriced()
	was, dearest, caveats := s.shared.Seconded(), s.shared.Dearest, s.shared.Caveats
	s.shared.FeeRate = s.Chain.FeeRate() // after the look, so that it is no older
	s.shared.Dearest, s.shared.Caveats = s.blocks.Dearest(), s.blocks.Caveats()
	if s.light() && (s.shared.Seconded() != was || s.shared.Dearest > dearest || s.shared.Caveats != caveats) {
		s.bidAgain()
	}
	s.repricer.noteEstimate()
	if s.blocks.Awake().After(awake) {
		s.shared.BeginRun()
	}
}

// bidAgain has the closes follow a rise at once. A light phone's first rate of a run may be capped, and the run may see no block.
func (s *shard) bidAgain() {
	for _, e := range s.table.Active() {
		if e.BidAgain() {
			s.rises++
			s.table.Touch(e)
		}
	}
}

// reconsider has the channels do what they had put off until their peers could be heard.
func (s *shard) reconsider() {
	if !s.shared.GraceEnds() {
		return
	}
	for _, e := range s.table.Active() {
		if e.Reconsider() {
			s.table.Touch(e)
		}
	}
}
