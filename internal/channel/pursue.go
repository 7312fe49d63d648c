package channel

import (
	"bytes"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

const (
	// maxAttempts bounds the pauses of one member for one draft.
	maxAttempts = 4

	peerOffline = "its peer is offline"
	peerSilent  = "it did not answer in time"

	// A connected peer has lockPatience to see the same blocks as we have. Then it is woken, and again
	// after waits that double from firstReminder to lastReminder.
	lockPatience                = 5 * time.Second
	firstReminder, lastReminder = 30 * time.Second, 24 * time.Hour
)

// pursuit is how far the hub has got in taking a member through the coordinator's last order. The order
// stands while the member is away, and whatever the member has lost by then is repeated.
type pursuit struct {
	// raw is the draft as it is sent, and sent says that it has been.
	raw  []byte
	sent bool
	// answerDue is when a member that owes an answer counts as absent.
	answerDue time.Time
	// absent says that it has been woken, and not heard since.
	absent bool
	// lapsed says that a connection has ended, and with it the member's side of the part, unless it holds a candidate.
	lapsed bool
}

// pursue sends the member what it needs next, besides the roll call and the attempt.
func (c *Channel) pursue() {
	p := c.Part
	if p == nil || !c.isHub() {
		return
	}
	if p.lapsed {
		c.rejoin()
	}
	if c.Part == nil || p.Step <= letters.Call || !p.Agreed || c.running() != nil {
		return
	}
	switch k := c.candidate(p.Draft); {
	case k != nil && (k.Asked || p.Step != letters.Ask) || k == nil && p.sent:
	case c.Closing.Wanted:
		c.refuse("it is closing", true)
	case k != nil:
		k.Asked = true
		c.changed()
		c.request(&lnwire.AskSignatures{On: c.on(), TxID: p.Draft})
	case c.inDraft(p.Draft):
		p.sent = true
		c.request(&lnwire.Draft{On: c.on(), Settlement: p.Roll, Tx: c.rawDraft()})
	default:
		p.sent = true
		c.report(&letters.Report{Part: c.layout()})
	}
}

func (c *Channel) rawDraft() []byte {
	if c.Part.raw != nil {
		return c.Part.raw
	}
	var raw bytes.Buffer
	_ = c.env.Ledger.Tx(c.Part.Draft).SerializeNoWitness(&raw) // a Buffer takes every write
	return raw.Bytes()
}

// rejoin greets a member that is back on a new connection.
func (c *Channel) rejoin() {
	p := c.Part
	p.lapsed, p.absent = false, false
	switch r := c.PeerRequest; {
	case !p.Held && r != nil && r.LeftOut != "":
		c.send(&lnwire.RollEnd{On: c.on(), Settlement: p.Roll, Reason: r.LeftOut})
	case p.Held && len(c.Candidates) == 0:
		c.callAgain()
	}
}

// callAgain starts the part afresh, with the requests as they are now.
func (c *Channel) callAgain() {
	p := c.Part
	p.funding, p.Member, p.Hub, p.Planned, p.Agreed = funding{}, splice.Share{}, splice.Share{}, false, false
	p.Request, p.PeerRequest, p.checked = 0, 0, false
	if r := c.settling(); r != nil {
		p.Request = r.ID
	}
	if r := c.PeerRequest; r != nil {
		p.PeerRequest = r.ID
	}
	c.changed()
	if p.Request == 0 && p.PeerRequest == 0 {
		c.leave(requestCancelled, true)
	}
}

// request sends a message that the member must answer.
func (c *Channel) request(m lnwire.Message) {
	c.Part.answerDue = c.env.Now.Add(splice.Silence)
	c.send(m)
}

// noteSilence finds a member that is connected but suspended, or returns when it would.
func (c *Channel) noteSilence() (wake time.Time) {
	p := c.Part
	if p == nil || p.Step == 0 {
		return wake
	}
	if p.answerDue.IsZero() || c.env.Now.Before(p.answerDue) {
		return p.answerDue
	}
	c.reportAbsent("")
	return wake
}

// reportAbsent wakes the member, and leaves it to the coordinator to wait or not. Without a reason, the
// member may only be slow.
func (c *Channel) reportAbsent(reason string) {
	p := c.Part
	if p.Step == 0 {
		return
	}
	if c.Stage != active {
		c.refuse("it is closing", true)
		return
	}
	if !p.absent && !p.Until.IsZero() {
		c.raise(&Wake{Reason: op.WakeSettlement, Until: p.Until})
	}
	p.absent, p.answerDue = true, time.Time{}
	c.raise(&Report{Step: p.Step, Roll: p.Roll, Channel: c.Alias, TxID: p.Draft, Absent: true, Offline: !c.Online(), Refusal: reason})
}

// reminder paces the wakes of a peer that a splice waits for.
type reminder struct {
	at  time.Time
	gap time.Duration
}

// remind wakes a peer without whose word a splice that the chain has decided cannot end, or one of ours begin.
func (c *Channel) remind() (wake time.Time) {
	if !c.env.Coordinator || !c.awaitsPeer() {
		c.reminder = nil
		return wake
	}
	if c.reminder == nil {
		c.reminder = &reminder{at: c.env.Now.Add(lockPatience)}
	}
	if r := c.reminder; !c.env.Now.Before(r.at) || r.gap == 0 && c.session == nil {
		c.raise(&Wake{Reason: op.WakeSplice})
		r.gap = min(max(2*r.gap, firstReminder), lastReminder)
		r.at = c.env.Now.Add(r.gap)
	}
	return c.reminder.at
}

func (c *Channel) awaitsPeer() bool {
	if len(c.Candidates) == 0 {
		return c.Request != nil && c.Request.Mode == op.SpliceNow && (!c.Online() || c.session.abortSent)
	}
	unanswered := func(k *candidate) bool { return k.DeadSent && !k.DeadGot }
	return c.LockSent != (chainhash.Hash{}) || slices.ContainsFunc(c.Candidates, unanswered) || c.unfinished() != nil && !c.Online()
}
