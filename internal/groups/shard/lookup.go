package shard

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// scriptsPatience is how long a light phone waits for a draft's scripts. The hub has gone on without it by then.
const scriptsPatience = 15 * time.Second

// inputChecker is the service that looks up the inputs of a splice in the chain. A light phone first asks its hub for a
// settlement's scripts, since it would otherwise have to download every input's transaction.
type inputChecker struct {
	*host
	// awaiting holds a light phone's look-ups that wait for those.
	awaiting []awaitedScripts
	// answering holds the questions for which a hub is asking its chain server.
	answering map[scriptsQuestion]bool
}

type awaitedScripts struct {
	*events.CheckInputs
	alias ln.ShortID
	hub   *remote
	conn  *channel.Conn
	asked time.Time
}

type scriptsQuestion struct {
	peer  *remote
	draft chainhash.Hash
}

// inputsChecked is the event that answers a channel's CheckInputs.
type inputsChecked struct {
	channel ln.ShortID
	id      chainhash.Hash
	outputs []chain.Output
}

// mempoolChecked is the event that answers a channel's CheckMempool.
type mempoolChecked struct {
	channel ln.ShortID
	spent   bool
}

// scriptsFound is the event that answers a scriptsQuestion.
type scriptsFound struct {
	scriptsQuestion
	outputs []chain.Output
}

func (s *inputChecker) start(r *service.Registry) {
	s.answering = map[scriptsQuestion]bool{}
	service.OnEvent(r, func(e *inputsChecked) {
		if c := s.table.Use(e.channel); c != nil {
			c.Splicer.InputsChecked(e.id, e.outputs)
		}
		if s.shared.Txs.Revised() {
			s.touchCandidates()
		}
	})
	service.OnEvent(r, func(e *mempoolChecked) {
		if c := s.table.Use(e.channel); c != nil {
			c.Splicer.MempoolChecked(e.spent)
		}
	})
	service.OnMessage(r, s.findScripts)
	service.OnEvent(r, s.sendScripts)
	if s.light() {
		service.OnMessage(r, s.takeScripts)
		r.OnStep(service.Finish, s.giveUp)
	}
}

func (s *inputChecker) touchCandidates() {
	for _, e := range s.table.Active() {
		if e.Splicer.CandidateCount() > 0 {
			s.table.Touch(e)
		}
	}
}

func (s *inputChecker) check(e *entry, check *events.CheckInputs) {
	r := e.remote
	if !s.light() || e.Splicer.Kind() != splicing.AsMember || r.conn == nil || !r.conn.Init.Has(lnwire.GivesDraftScripts) {
		s.lookUp(e.Alias, check, nil)
		return
	}
	s.awaiting = append(s.awaiting, awaitedScripts{check, e.Alias, r, r.conn, s.shared.Now})
	r.conn.Out = append(r.conn.Out, &lnwire.AskDraftScripts{TxID: check.TxID})
}

func (s *inputChecker) checkMempool(alias ln.ShortID, coin wire.OutPoint) {
	env := s.env
	s.Chain.Mempool([]wire.OutPoint{coin}, func(txs []*wire.MsgTx) { env.Post(&mempoolChecked{alias, len(txs) > 0}) })
}

func (s *inputChecker) takeScripts(from ln.NodeID, m *lnwire.DraftScripts) {
	s.awaiting = slices.DeleteFunc(s.awaiting, func(a awaitedScripts) bool {
		answered := a.hub.id == from && a.TxID == m.TxID
		if answered && len(m.Scripts) == len(a.Inputs) {
			s.lookUp(a.alias, a.CheckInputs, m.Scripts)
		} else if answered {
			s.refuse(a)
		}
		return answered
	})
}

func (s *inputChecker) giveUp() (wake time.Time) {
	s.awaiting = slices.DeleteFunc(s.awaiting, func(a awaitedScripts) bool {
		if a.hub.conn == a.conn && s.shared.Now.Sub(a.asked).Abs() < scriptsPatience {
			wake = group.Sooner(wake, a.asked.Add(scriptsPatience))
			return false
		}
		s.refuse(a)
		return true
	})
	return wake
}

// refuse answers that no input was found.
func (s *inputChecker) refuse(a awaitedScripts) {
	s.env.Post(&inputsChecked{a.alias, a.TxID, make([]chain.Output, len(a.Inputs))})
}

// lookUp waits for a server that is behind an earlier leader's. A spend could be in neither its answer nor a block to come.
func (s *inputChecker) lookUp(alias ln.ShortID, check *events.CheckInputs, scripts [][]byte) {
	env, source := s.env, s.Chain
	done := func(outputs []chain.Output) { env.Post(&inputsChecked{alias, check.TxID, outputs}) }
	ask := func(*chain.Block) {
		if light, ok := source.(chain.LightSource); ok {
			light.OutputsPaying(check.Inputs, scripts, done)
		} else {
			source.Outputs(check.Inputs, done)
		}
	}
	if read := s.blocks.Height(); source.Tip().Height < read {
		source.Next(chain.Cursor{Height: read - 1}, ask)
	} else {
		ask(nil)
	}
}

// findScripts looks only for a draft that the peer is in. For any other, such as one just replaced, the answer is empty.
func (s *inputChecker) findScripts(from ln.NodeID, m *lnwire.AskDraftScripts) {
	q, member := scriptsQuestion{s.peers[from], m.TxID}, false
	for _, e := range q.peer.channels {
		if e.Splicer.Kind() == splicing.AsHub {
			e.Splicer.Watching(func(id chainhash.Hash) { member = member || id == m.TxID && id != chainhash.Hash{} })
		}
	}
	switch env := s.env; {
	case !member:
		q.peer.conn.Out = append(q.peer.conn.Out, &lnwire.DraftScripts{TxID: m.TxID})
	case !s.answering[q]:
		s.answering[q] = true
		s.charge(q.peer, openPrice)
		s.Chain.Outputs(s.shared.Txs.Inputs(m.TxID), func(outputs []chain.Output) { env.Post(&scriptsFound{q, outputs}) })
	}
}

func (s *inputChecker) sendScripts(e *scriptsFound) {
	delete(s.answering, e.scriptsQuestion)
	if e.peer.conn == nil {
		return
	}
	answer := &lnwire.DraftScripts{TxID: e.draft, Scripts: make([][]byte, len(e.outputs))}
	for i, out := range e.outputs {
		if len(out.Script) <= lnwire.MaxDraftScript {
			answer.Scripts[i] = out.Script
		}
	}
	e.peer.conn.Out = append(e.peer.conn.Out, answer)
	s.flush(e.peer)
}
