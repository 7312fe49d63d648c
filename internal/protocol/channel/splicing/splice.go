package splicing

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// spliceState is the channel's one splice: a noSplice, *standardSplice, *memberSplice or *hubSplice. Each
// begins from noSplice and ends there, and has candidates and phases of its own. Exported fields are
// stored, by way of Record.
//
//sumtype:decl
type spliceState interface {
	inherited() commitments.Past
	// candidateCount and locks are for those who only look. Splicer.Candidates visits the candidates.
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

	record(into *Record)
}

// noSplice is the state in which a channel spends most of its life. A request may be queued.
type noSplice struct{}

func (noSplice) inherited() commitments.Past      { return commitments.Past{} }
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
func (noSplice) record(*Record)                   {}

// as returns the channel's splice if it is of that type, or nil.
func as[S spliceState](sp *Splicer) S {
	s, _ := sp.splice.(S)
	return s
}

// part returns what both ends of a settlement keep, or nil if the channel is in none.
func (sp *Splicer) part() *part {
	switch s := sp.splice.(type) {
	case *memberSplice:
		return &s.part
	case *hubSplice:
		return &s.part
	case noSplice, *standardSplice:
	}
	return nil
}

// Candidates visits the splice's candidates, oldest first.
func (sp *Splicer) Candidates(yield func(*Candidate, Standing) bool) {
	switch s := sp.splice.(type) {
	case noSplice:
	case *standardSplice:
		for _, k := range s.Candidates {
			if !yield(&k.Candidate, k.standing()) {
				return
			}
		}
	case *memberSplice, *hubSplice:
		for _, k := range sp.part().Candidates {
			if !yield(&k.Candidate, k.standing()) {
				return
			}
		}
	}
}

// Watching lists the transactions that the TxWatcher must keep for this channel.
func (sp *Splicer) Watching(keep func(chainhash.Hash)) {
	for k := range sp.Candidates {
		keep(k.OutPoint.Hash)
	}
	if p := sp.part(); p != nil {
		keep(p.Draft)
	}
	if k := as[*standardSplice](sp).spare(); k != nil {
		keep(k.OutPoint.Hash)
	}
}

// announceFates follows the chain. Offline it only records what it finds, for channel_reestablish to
// list; between the two channel_reestablish messages it waits.
func (sp *Splicer) announceFates() {
	if sp.host.Conn() == nil || sp.host.Online() {
		sp.splice.followChain()
	}
}

// LockIfDue completes a lock that only our own announcement was missing from, before another message
// of a dead round is answered.
func (sp *Splicer) LockIfDue() {
	if sp.splice.locks().Got != (chainhash.Hash{}) {
		sp.announceFates()
	}
}

func (sp *Splicer) receiveTxSignatures(m *lnwire.TxSignatures) error {
	switch s := sp.splice.(type) {
	case *standardSplice:
		return s.receiveTxSignatures(m)
	case *hubSplice:
		return s.receiveTxSignatures(m)
	case noSplice, *memberSplice: // a repeat, or for a splice that was aborted
	}
	return nil
}

// lookUp asks the chain about a transaction's inputs. Only one look-up is under way at a time.
func (sp *Splicer) lookUp(id chainhash.Hash, inputs []wire.OutPoint) {
	sp.checking = true
	sp.host.Raise(&events.CheckInputs{TxID: id, Inputs: inputs})
}

// InputsChecked answers CheckInputs.
func (sp *Splicer) InputsChecked(id chainhash.Hash, outputs []chain.Output) {
	sp.checking = false
	switch s := sp.splice.(type) {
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

// Kind names the variants of a splice for the rest of the channel.
type Kind uint8

// The kinds of splice. The last two are the ends of a settlement.
const (
	None Kind = iota
	Standard
	AsMember
	AsHub
)

// Kind is that of the splice that has begun.
func (sp *Splicer) Kind() Kind {
	switch s := sp.splice.(type) {
	case *standardSplice:
		if s.negotiating() || len(s.Candidates) > 0 {
			return Standard
		}
	case *memberSplice:
		return AsMember
	case *hubSplice:
		return AsHub
	case noSplice:
	}
	return None
}

// CandidateCount is how many fundings are signed for besides the current one.
func (sp *Splicer) CandidateCount() int { return sp.splice.candidateCount() }

// Open reports whether a settlement or a candidate is open.
func (sp *Splicer) Open() bool { return sp.part() != nil || sp.splice.candidateCount() > 0 }

// Signing reports whether a standard splice is between its transaction and its last signatures.
func (sp *Splicer) Signing() bool { return as[*standardSplice](sp).unfinished() != nil }

// Idle reports whether no splice has begun, and neither end wants one.
func (sp *Splicer) Idle() bool {
	return sp.Kind() == None && sp.Request == nil && sp.PeerRequest == nil
}
