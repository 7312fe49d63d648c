package move

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/mail"
)

const (
	// keptMoves is how many that are over stay in the Plan.
	keptMoves = 64
	// maxRanges bounds a request, and so how fast the map can grow.
	maxRanges = 1024
	// repeatEvery is how often the source of an open move is instructed again. Its answer also shows how the copy is going.
	repeatEvery = 2 * time.Second
)

var planKey = []byte(keyspace.MovePlan)

// Planner is the control group's part: it lists the groups, opens moves and lets them switch one at a time.
type Planner struct {
	// Barred, if set, says why no move may begin now, or returns nil.
	Barred func() *op.Error

	member   *member
	plan     Plan
	changed  bool
	repeated time.Time
	// shown is the map of the last Plan that OnPlan was given.
	shown *slot.Map
}

// OpenPlanner must precede the first use of the box. After an override the control group serves at once, since other
// groups relay what it sends by an old map. Only moves wait for its survey.
func OpenPlanner(node Node, env group.Env, box *mail.Box) *Planner {
	m := newMember(node, env, box)
	p := &Planner{member: m}
	if !node.Hub {
		return p
	}
	if data := env.Get(planKey); data != nil {
		codec.StoredIn(data, &p.plan)
	}
	box.Route(m.dir, (*plannersMail)(p))
	if m.overridden() {
		m.beginSurvey()
	}
	m.poll.named = p.founded()
	m.holdLetters()
	p.remind()
	return p
}

// Directory is the control group's.
func (p *Planner) Directory() *slot.Directory { return p.member.dir }

// Open reports whether any move is open, or may be.
func (p *Planner) Open() bool { return p.plan.Open() || p.member.Survey.Open }

func (p *Planner) founded() (groups []group.Index) {
	for _, g := range p.plan.Groups {
		if !g.Founding {
			groups = append(groups, g.Index)
		}
	}
	return groups
}

// sure reports whether every group that has run has said what it owns, since our last override.
func (p *Planner) sure() bool {
	hasRun := func(g group.Index) bool {
		return p.plan.group(g) == nil || !p.plan.group(g).Founding || slices.Contains(p.member.known(), g)
	}
	return !p.member.Survey.Open && !slices.ContainsFunc(p.member.Survey.Silent, hasRun)
}

// Handle takes an event, or returns false if it is not the Planner's.
func (p *Planner) Handle(event any) bool {
	switch e := event.(type) {
	case *group.Message:
		return p.message(e)
	case *group.Call:
		answer := p.call(e.Request)
		if answer != nil {
			e.Reply(answer)
		}
		return answer != nil
	}
	return false
}

func (p *Planner) call(request any) (answer any) {
	switch r := request.(type) {
	case *Request:
		return p.request(r)
	case *Cancel:
		return p.cancel(r)
	case *GetPlan:
		return p.snapshot()
	case *GetMap:
		return &GroupMap{Map: p.member.dir.Map}
	}
	return nil
}

func (p *Planner) snapshot() *Plan {
	return &Plan{Groups: slices.Clone(p.plan.Groups), Moves: slices.Clone(p.plan.Moves), Map: p.member.dir.Map}
}

func (p *Planner) request(r *Request) any {
	if s := p.plan.Find(r.ID); s != nil {
		return new(*s)
	}
	if err := p.check(r); err != nil {
		return err
	}
	move := Move{ID: r.ID, Slots: r.Slots, From: p.member.dir.Owner(r.Slots[0].First), To: r.To, Merge: r.To != 0}
	if !move.Merge {
		to := p.vacancy(r.Members)
		if to == nil {
			return op.Errorf(op.Rejected, "a hub has at most %d shards", ln.MaxShards)
		}
		move.To = to.Index
	}
	status := Status{Move: move, Phase: Founding, Why: r.Why, Began: p.member.env.Now()}
	p.plan.Moves, p.changed = append(p.plan.Moves, status), true
	return &status
}

func (p *Planner) check(r *Request) *op.Error {
	m := p.member
	backwards := func(r slot.Range) bool { return r.First > r.Last }
	switch {
	case !m.Hub:
		return op.Errorf(op.Unsupported, "only a hub moves slots")
	case len(r.Slots) == 0 || len(r.Slots) > maxRanges || slices.ContainsFunc(r.Slots, backwards) || !slices.Equal(r.Slots, r.Slots.Union(nil)):
		return op.BadField("slots", "must be 1 to %d ascending ranges that do not touch", maxRanges)
	case !p.sure():
		return op.Errorf(op.Unavailable, "since an override, not every shard has said which slots it owns")
	}
	from := m.dir.Owner(r.Slots[0].First)
	switch {
	case !m.dir.Slots(from).Covers(r.Slots):
		return op.BadField("slots", "belong to more than one shard")
	case r.To == 0 && r.Slots.Covers(m.dir.Slots(from)):
		return op.BadField("slots", "are all that their shard has")
	case r.To != 0 && !r.Slots.Covers(m.dir.Slots(from)):
		return op.BadField("slots", "must be all that their shard has, for a merge")
	case r.To != 0 && (r.To == from || len(m.dir.Slots(r.To)) == 0):
		return op.BadField("into", "must be another shard that has slots")
	case p.plan.Busy(from) || p.plan.Busy(r.To):
		return op.Errorf(op.Busy, "that shard is in another move")
	case p.Barred != nil:
		return p.Barred()
	}
	return nil
}

// vacancy returns a group that has no slots and is in no move. It adds one if need be, unless there are too many.
func (p *Planner) vacancy(members []int) *Group {
	m := p.member
	last := slices.Max(distinct(m.Claims.owners(), m.known(), []group.Index{group.Shard(m.Shards - 1)}))
	if m.LastListed != nil {
		last = max(last, m.LastListed())
	}
	for i, g := range p.plan.Groups {
		// One that never started may have been given machines that are gone.
		if len(m.dir.Slots(g.Index)) == 0 && !p.plan.Busy(g.Index) && (!g.Founding || slices.Equal(g.Members, members)) && !g.Used {
			return &p.plan.Groups[i]
		}
		last = max(last, g.Index)
	}
	if last >= group.Shard(ln.MaxShards-1) {
		return nil
	}
	p.plan.Groups = append(p.plan.Groups, Group{Index: last + 1, Members: members, Founding: true})
	return &p.plan.Groups[len(p.plan.Groups)-1]
}

func (p *Planner) cancel(r *Cancel) any {
	s := p.plan.Find(r.ID)
	switch {
	case s == nil:
		return op.Errorf(op.NotFound, "there is no such move")
	case s.Phase == Founding:
		p.end(s, Cancelled, cmp.Or(r.Reason, "it was cancelled"))
	case r.Reason != "":
	case s.Phase < Switching:
		s.Cancelling, p.changed = true, true
		p.instruct(s)
	case s.Phase != Cancelled:
		return op.Errorf(op.Rejected, "the move is %v, and can no longer be cancelled", s.Phase)
	}
	return new(*s)
}

func (p *Planner) end(s *Status, phase Phase, reason string) {
	s.Phase, s.Reason, s.Ended, p.changed = phase, reason, p.member.env.Now(), true
	p.member.Log.Info("a move of slots has ended", "slots", s.Slots, "from", s.From, "to", s.To, "outcome", phase, "reason", reason)
}

func (p *Planner) instruct(s *Status) {
	want := Copied
	if s.Phase >= Switching {
		want = Switching
	} else if s.Cancelling {
		want = Cancelled
	}
	p.member.box.Send(s.From, &instruction{Move: s.Move, Want: want, First: s.Phase == Founding})
}

// repeatInstructions returns when it is next due, or the zero time.
func (p *Planner) repeatInstructions() (wake time.Time) {
	if !p.plan.Open() {
		return wake
	}
	if now := p.member.env.Now(); now.Sub(p.repeated).Abs() >= repeatEvery {
		p.repeated = now
		for i, s := range p.plan.Moves {
			if s.Phase > Founding && !s.Phase.Over() && p.member.box.Backlog(s.From) == 0 {
				p.instruct(&p.plan.Moves[i])
			}
		}
	}
	return p.repeated.Add(repeatEvery)
}

// plannersMail implements mail.Mover.
type plannersMail Planner

func (*plannersMail) Overlooked(group.Index) (group.Index, bool) { return 0, false }

func (m *plannersMail) Read(from group.Index, letter mail.MoveLetter) {
	p := (*Planner)(m)
	switch l := letter.(type) {
	case *founded:
		p.heardFrom(from, l.Used)
	case *progress:
		p.note(l)
	default:
		p.member.bystand(from, letter)
		p.member.holdLetters()
		p.member.useMap()
	}
}

// heardFrom enters a group that is running, also if an override has made us forget it.
func (p *Planner) heardFrom(index group.Index, used bool) {
	if index < group.Shard(p.member.Shards) {
		return
	}
	if p.plan.group(index) == nil {
		p.plan.Groups = append(p.plan.Groups, Group{Index: index})
		slices.SortFunc(p.plan.Groups, func(a, b Group) int { return cmp.Compare(a.Index, b.Index) })
	}
	g := p.plan.group(index)
	g.Founding, g.Used, p.changed = false, g.Used || used, true
}

// note takes the source's word, also for a move that an override has made us forget.
func (p *Planner) note(l *progress) {
	s := p.plan.Find(l.Move.ID)
	if s == nil {
		p.plan.Moves = append(p.plan.Moves, Status{Began: p.member.env.Now()})
		s = &p.plan.Moves[len(p.plan.Moves)-1]
	}
	s.Move, s.Bytes, p.changed = l.Move, max(s.Bytes, l.Bytes), true
	switch {
	case l.Phase.Over() && !s.Phase.Over():
		p.end(s, l.Phase, l.Reason)
	case l.Phase.Over():
	case s.Phase.Over(): // The source has begun it again.
		s.Phase, s.Reason, s.Ended = l.Phase, "", time.Time{}
	default:
		s.Phase = max(s.Phase, l.Phase)
	}
	if l.Phase == Cleaning || l.Phase == Done {
		p.heardFrom(s.To, true)
	}
}

func (p *Planner) message(e *group.Message) bool {
	switch body := e.Body.(type) {
	case *question:
		a := answer{Groups: p.founded(), Sure: p.sure()}
		for _, s := range p.plan.Moves {
			if !s.Phase.Over() && (s.From == e.From || s.To == e.From) {
				a.Partners = append(a.Partners, s.From, s.To)
			}
		}
		p.member.reply(e.From, body, a)
	case *answer:
		if p.member.hear(e.From, body) {
			p.heardFrom(e.From, body.Used)
			if body.Moving != nil {
				p.note(body.Moving)
			}
		}
	default:
		return false
	}
	return true
}

// Tick runs in each Step, before the mail is flushed. It returns when it next needs one.
func (p *Planner) Tick() (wake time.Time) {
	m := p.member
	if m.Survey.Open && m.heardEnough() {
		m.decide()
		for _, g := range p.plan.Groups {
			if g.Founding { // Its first letter may have been lost.
				m.Survey.Silent = append(m.Survey.Silent, g.Index)
			}
		}
	}
	if m.dirty {
		m.holdLetters()
		m.useMap()
		p.remind()
	}
	if !m.Survey.Open {
		p.conduct()
		wake = p.repeatInstructions()
	}
	p.save()
	return group.Sooner(wake, m.ask())
}

func (p *Planner) remind() {
	if reminder := p.member.box.Reminder(); reminder != nil {
		p.member.env.Post(reminder)
	}
}

// conduct lets one move switch at a time. The source tells only the groups in its own map, so that must have the last switch.
func (p *Planner) conduct() {
	switching := slices.ContainsFunc(p.plan.Moves, func(s Status) bool { return s.Phase == Switching })
	for i := range p.plan.Moves {
		switch s := &p.plan.Moves[i]; {
		case s.Phase == Founding && (s.Merge || !p.plan.group(s.To).Founding):
			p.instruct(s)
			s.Phase, p.changed = Copying, true
		case s.Phase == Copied && !s.Cancelling && !switching:
			s.Phase, p.changed, switching = Switching, true, true
			p.instruct(s)
		}
	}
}

func (p *Planner) save() {
	m := p.member
	m.save()
	if p.changed {
		for len(p.plan.Moves) > keptMoves {
			oldest := slices.IndexFunc(p.plan.Moves[:len(p.plan.Moves)-keptMoves], func(s Status) bool { return s.Phase.Over() })
			if oldest < 0 {
				break
			}
			p.plan.Moves = slices.Delete(p.plan.Moves, oldest, oldest+1)
		}
		m.env.Put(planKey, codec.Marshal(&p.plan))
	}
	if m.OnPlan != nil && !m.Survey.Open && (p.changed || p.shown != m.dir.Map) {
		plan := p.snapshot()
		p.shown = plan.Map
		m.env.After(func() { m.OnPlan(plan) })
	}
	p.changed = false
}
