package settlement

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Config is what a Coordinator works with.
type Config struct {
	Env    group.Env
	Tell   func(group.Index, letters.ToShard)
	Wallet *wallet.Wallet
	Ring   *keys.Ring
	Chain  chain.Source
	Slots  *slot.Directory
	// Every is the time between settlements. Zero settles only on command.
	Every time.Duration
	// Wait is how long a step waits for a member that has to be woken. With zero, none is.
	Wait       time.Duration
	MaxMembers int
	Fees       Fees
	// Owner is a channel's name in the wallet.
	Owner func(ln.ShortID) string
	// Height returns the last block that the group has seen.
	Height func() int32
	// Unpriced is as in chain.Sight.
	Unpriced func() bool
	Feed     *feed.Feed
	Observer op.Observer
	Log      *slog.Logger
}

// Coordinator runs all of a hub's settlements.
type Coordinator struct {
	Config
	head    head
	open    []*settlement
	musters []*muster
	// nextRound is the soonest that another may start.
	nextRound time.Time
	// shortAt is the last height at which the wallet was found to have no coin to spare.
	shortAt int32
}

// head is the coordinator's own record.
type head struct {
	LastID uint64 `cbor:"1,keyasint"`
	// Due is when the timer next fires. It is stored so that a failover does not put it off.
	Due time.Time `cbor:"2,keyasint"`
	// Forewarned is the last Due ahead of which members were woken.
	Forewarned time.Time `cbor:"3,keyasint,omitzero"`
	// FundedAt is the height at which a settlement last got its coin.
	FundedAt int32 `cbor:"4,keyasint,omitzero"`
	// Mustering says that the timer has fired and its muster has not ended.
	Mustering bool `cbor:"5,keyasint"`
	// Waiting counts each shard's waiting channels.
	Waiting map[group.Index]int `cbor:"6,keyasint"`
	// Lost says that a lost state may have used the numbers after LastID.
	Lost    bool      `cbor:"7,keyasint,omitzero"`
	Skipped []skipped `cbor:"8,keyasint,omitzero"`
}

// Load resumes the settlements that were open.
func Load(cfg Config) *Coordinator {
	c := &Coordinator{Config: cfg, head: head{Waiting: map[group.Index]int{}}}
	if data := c.Env.Get(headKey); data != nil {
		c.head = *codec.Stored[head](data)
	}
	c.loadOpen()
	if c.head.Mustering {
		c.startMuster(&op.Settle{})
	}
	return c
}

func (c *Coordinator) saveHead() { c.Env.Put(headKey, codec.Marshal(&c.head)) }

// Event handles what the coordinator or the wallet posted to the group.
func (c *Coordinator) Event(event any) {
	switch e := event.(type) {
	case *inputsChecked:
		if slices.Contains(c.open, e.settlement) {
			e.settlement.inputsChecked(e)
		}
	case *mempoolSeen:
		e.settlement.mempoolSeen(e.txs)
	case *rivalsSeen:
		e.settlement.rivalsSeen(e.txs)
	case *wallet.Refused:
		for _, s := range c.open {
			s.refused(e.TxID)
			if e.Crowded {
				s.replaceForChild(e.TxID)
			}
		}
	}
}

// Waiting takes a shard's count of the channels that wait for a settlement.
func (c *Coordinator) Waiting(shard group.Index, count int) {
	c.head.Waiting[shard] = count
	c.saveHead()
}

// Report takes a channel's answer to an order.
func (c *Coordinator) Report(m *letters.Report) {
	if m.Draw != 0 {
		c.draw(m)
		return
	}
	for _, s := range c.open {
		switch {
		case s.Roll != m.Roll:
		case m.Step == letters.Echo:
			s.echoed(m)
		case s.byChannel[m.Channel] != nil:
			s.report(m)
		}
	}
}

// Call handles a request, and reports whether it was the coordinator's.
func (c *Coordinator) Call(call *group.Call) bool {
	switch r := call.Request.(type) {
	case *op.Settle:
		c.settle(r, call)
	case *op.BumpSettlement:
		call.Reply(c.bump(r))
	case *op.ListSettlements:
		if c.head.mayBeLost(r.ID) {
			call.Reply(errLost)
		} else {
			call.Reply(c.list(r))
		}
	default:
		return false
	}
	return true
}

// Settles reports whether a name in the wallet is that of an open settlement.
func (c *Coordinator) Settles(owner string) bool {
	return slices.ContainsFunc(c.open, func(s *settlement) bool { return s.owner() == owner })
}

func (c *Coordinator) find(id uint64) *settlement {
	for _, s := range c.open {
		if s.ID == id {
			return s
		}
	}
	return nil
}

func (c *Coordinator) bump(r *op.BumpSettlement) any {
	s := c.find(r.ID)
	if s == nil {
		if v := c.view(r.ID); v != nil {
			return op.Errorf(op.Conflict, "settlement %d is %s", r.ID, v.Status)
		}
		if c.head.mayBeLost(r.ID) {
			return errLost
		}
		return &op.Error{Code: op.NotFound, Field: "settlement_id", Message: "there is no such settlement"}
	}
	if err := s.bump(r); err != nil {
		return err
	}
	if r.FeeBudget != 0 {
		s.Budget, s.dirty = r.FeeBudget, true
		s.save()
	}
	return s.view()
}

// pageMembers bounds the work of one page of settlements.
const pageMembers = 10_000

func (c *Coordinator) list(r *op.ListSettlements) *op.Settlements {
	list := c.listing()
	if r.ID != 0 {
		if v := c.view(r.ID); v != nil && (!r.OpenOnly || c.find(r.ID) != nil) {
			list.Settlements = append(list.Settlements, *v)
		}
		return list
	}
	members, after := 0, r.After
	if r.Newest != 0 {
		after = max(after, c.head.beforeNewest(r.Newest))
	}
	for id := c.head.following(after); id <= c.head.LastID && id != 0; id = c.head.following(id) {
		if r.OpenOnly && c.find(id) == nil {
			continue
		}
		list.More = r.Limit > 0 && (len(list.Settlements) == r.Limit || members >= pageMembers)
		if list.More {
			break
		}
		v := c.view(id)
		list.Settlements, members = append(list.Settlements, *v), members+len(v.Members)
	}
	return list
}

func (c *Coordinator) listing() *op.Settlements {
	return &op.Settlements{Waiting: c.waiting(), Next: splice.Every(c.Every).Next(c.Env.Now())}
}

func (c *Coordinator) waiting() (n int) {
	for _, shard := range c.Slots.Owners() {
		n += c.head.Waiting[shard]
	}
	return n
}

// Block follows the released transactions, and reports whether it stored anything.
func (c *Coordinator) Block(b *chain.Block) (changed bool) {
	for _, s := range c.open {
		if s.block(b) {
			// Now, with the group's cursor: no Tick runs while it catches up, and the block will not come again.
			s.save()
			changed = true
		}
	}
	return changed
}

// Tick moves everything on as far as it can go. It runs once in each Step.
func (c *Coordinator) Tick() (wake time.Time) {
	wake = group.Sooner(c.tickTimer(), c.tickMusters())
	// By index, because a settlement that splits adds another.
	for i := 0; i < len(c.open); i++ {
		c.open[i].advance()
	}
	wake = group.Sooner(wake, c.admit())
	for _, s := range c.open {
		s.save()
		wake = group.Sooner(wake, group.Sooner(s.nextEcho, cmp.Or(s.stepEnd, s.deadline)))
	}
	c.open = slices.DeleteFunc(c.open, func(s *settlement) bool { return s.Phase == finished })
	return wake
}

func (c *Coordinator) tickTimer() time.Time {
	if c.Every == 0 {
		return time.Time{}
	}
	now := c.Env.Now()
	next := splice.Every(c.Every).Next(now)
	if !c.head.Due.Equal(next) {
		if !c.head.Due.IsZero() && !now.Before(c.head.Due) && c.waiting() > 0 {
			c.head.Mustering = true
			c.musters = slices.DeleteFunc(c.musters, func(m *muster) bool { return !m.ordered && (m.asks > 1 || m.rate == 0) }) // this one asks its missing shards too
			c.startMuster(&op.Settle{})
		}
		c.head.Due = next
		c.saveHead()
	}
	return group.Sooner(next, c.forewarn())
}

// order mails a step to the shards of the given members, one letter to each shard.
func (c *Coordinator) order(o letters.Order, members []*member) {
	byShard := map[group.Index][]ln.ShortID{}
	for _, m := range members {
		shard := c.shardOf(m.Channel)
		byShard[shard] = append(byShard[shard], m.Channel)
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		letter := o
		letter.Channels = byShard[shard]
		c.Tell(shard, &letter)
	}
}

func (c *Coordinator) shardOf(channel ln.ShortID) group.Index {
	shard, _ := c.Slots.OwnerOfID(channel)
	return shard
}

// RolledBack says, after Load, that this start has found the disk stale.
func (c *Coordinator) RolledBack() {
	c.head.Lost = true
	c.saveHead()
	for _, s := range c.open {
		s.Stale, s.dirty = true, true
		s.save()
	}
}
