package channel

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/lnwire"
)

// spliceState is the channel's one splice: a noSplice, *standardSplice, *memberSplice or *hubSplice. Each
// begins from noSplice and ends there, and has candidates and phases of its own. Exported fields are
// stored, by way of spliceRecord.
//
//sumtype:decl
type spliceState interface {
	// candidateCount and locks are for those who only look. Channel.candidates visits the candidates.
	candidateCount() int
	locks() lock
	// holds reports whether it has taken on a request of ours, and fixes whether it has also fixed what that takes.
	holds(request uint64) bool
	fixes(request uint64) bool

	// followChain acts on what our own chain says of the candidates.
	followChain()
	receiveLock(id chainhash.Hash)
	// pauseEnded drops what lasts only as long as a pause, and forgetSession what lasts as long as a connection.
	pauseEnded()
	forgetSession()
	// greet adds to our channel_reestablish.
	greet(m *lnwire.ChannelReestablish)
	// closedOn ends it once a close that spends this funding is final.
	closedOn(funding chainhash.Hash)

	record(into *spliceRecord)
}

// noSplice is the state in which a channel spends most of its life. A request may be queued.
type noSplice struct{}

func (noSplice) candidateCount() int              { return 0 }
func (noSplice) locks() lock                      { return lock{} }
func (noSplice) holds(uint64) bool                { return false }
func (noSplice) fixes(uint64) bool                { return false }
func (noSplice) followChain()                     {}
func (noSplice) receiveLock(chainhash.Hash)       {}
func (noSplice) pauseEnded()                      {}
func (noSplice) forgetSession()                   {}
func (noSplice) greet(*lnwire.ChannelReestablish) {}
func (noSplice) closedOn(chainhash.Hash)          {}
func (noSplice) record(*spliceRecord)             {}

// as returns the channel's splice if it is of that type, or nil.
func as[S spliceState](c *Channel) S {
	s, _ := c.splice.(S)
	return s
}

// part returns what both ends of a settlement keep, or nil if the channel is in none.
func (c *Channel) part() *part {
	switch s := c.splice.(type) {
	case *memberSplice:
		return &s.part
	case *hubSplice:
		return &s.part
	case noSplice, *standardSplice:
	}
	return nil
}

// candidates visits the splice's candidates, oldest first.
func (c *Channel) candidates(yield func(*candidate, standing) bool) {
	switch s := c.splice.(type) {
	case noSplice:
	case *standardSplice:
		for _, k := range s.Candidates {
			if !yield(&k.candidate, k.standing()) {
				return
			}
		}
	case *memberSplice, *hubSplice:
		for _, k := range c.part().Candidates {
			if !yield(&k.candidate, k.standing()) {
				return
			}
		}
	}
}

// Splicing reports whether a settlement or a candidate is open.
func (c *Channel) Splicing() bool {
	return c.Stage < onChain && (c.part() != nil || c.splice.candidateCount() > 0)
}

// Watching lists the transactions that the TxWatcher must keep for this channel.
func (c *Channel) Watching(keep func(chainhash.Hash)) {
	for k := range c.candidates {
		keep(k.OutPoint.Hash)
	}
	if p := c.part(); p != nil {
		keep(p.Draft)
	}
}

// announceFates follows the chain. Offline it only records what it finds, for channel_reestablish to
// list; between the two channel_reestablish messages it waits.
func (c *Channel) announceFates() {
	if c.session == nil || c.session.live {
		c.splice.followChain()
	}
}

// lockIfDue completes a lock that only our own announcement was missing from, before another message
// of a dead round is answered.
func (c *Channel) lockIfDue() {
	if c.splice.locks().Got != (chainhash.Hash{}) {
		c.announceFates()
	}
}

func (c *Channel) receiveTxSignatures(m *lnwire.TxSignatures) error {
	switch s := c.splice.(type) {
	case *standardSplice:
		return s.receiveTxSignatures(m)
	case *hubSplice:
		return s.receiveTxSignatures(m)
	case noSplice, *memberSplice: // a repeat, or for a splice that was aborted
	}
	return nil
}

// lookUp asks the chain about a transaction's inputs. Only one look-up is under way at a time.
func (c *Channel) lookUp(id chainhash.Hash, inputs []wire.OutPoint) {
	c.checking = true
	c.raise(&events.CheckInputs{TxID: id, Inputs: inputs})
}

// InputsChecked answers CheckInputs.
func (c *Channel) InputsChecked(id chainhash.Hash, outputs []chain.Output) {
	c.checking = false
	switch s := c.splice.(type) {
	case *memberSplice:
		s.inputsChecked(id, outputs)
	case *hubSplice:
		s.inputsChecked(id, outputs)
	case *standardSplice:
		if k := s.find(id); k != nil {
			k.coinsChecked(outputs)
		}
	case noSplice:
	}
}

// expireSettlement frees what a settlement that has gone quiet still holds.
func (c *Channel) expireSettlement() (wake time.Time) {
	switch s := c.splice.(type) {
	case *memberSplice:
		return s.expire()
	case *hubSplice:
		return s.expire()
	case noSplice, *standardSplice:
	}
	return wake
}

// prepareSplice sends what a settlement needs before it pauses the channel.
func (c *Channel) prepareSplice() {
	switch s := c.splice.(type) {
	case *memberSplice:
		s.answerRoll()
	case *hubSplice:
		s.pursue()
	case noSplice, *standardSplice:
	}
}

// advanceSplice begins the pauses that are due, and speaks in them once the channel has drained.
func (c *Channel) advanceSplice() (wake time.Time) {
	if e := roleAs[*memberSession](c); e != nil {
		wake = e.answerCall()
	}
	switch s := c.splice.(type) {
	case *memberSplice:
		s.signAttempt()
	case *hubSplice:
		wake = s.advanceAttempt()
	case *standardSplice:
		s.signFirst()
		wake = group.Sooner(wake, s.expireLookUp())
	case noSplice:
	}
	return group.Sooner(wake, c.session.negotiator.advance())
}
