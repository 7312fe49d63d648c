package move

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/mail"
)

// placement is all that a group stores about slots and their moves. Until something happens there is no such row.
type placement struct {
	// Claims is empty for the founding map. A source keeps its claim until the target has closed the move.
	Claims claims `cbor:"1,keyasint,omitempty"`
	// Early has the claims that a target has told us of before the source has.
	Early []claim `cbor:"2,keyasint,omitempty"`
	// Survey is the last one.
	Survey survey `cbor:"3,keyasint,omitzero"`

	// Vacant says that the group was founded for a move, and has yet to adopt any slots.
	Vacant bool `cbor:"4,keyasint,omitzero"`
	// Offset is added to the group's own counts to give its shard's.
	Offset epoch      `cbor:"5,keyasint,omitzero"`
	Out    *departure `cbor:"6,keyasint,omitzero"`
	In     *arrival   `cbor:"7,keyasint,omitzero"`
	Sweep  *sweep     `cbor:"8,keyasint,omitzero"`
	Kept   []kept     `cbor:"9,keyasint,omitempty"`
}

// epoch is the counts by which a channel tells whether its state may be stale: see group.Env. They belong with the
// rows. In a group with other counts, a stale channel could look current.
type epoch struct {
	Overrides uint32 `cbor:"1,keyasint,omitzero"`
	Rollbacks uint32 `cbor:"2,keyasint,omitzero"`
}

var placementKey = []byte(keyspace.Placement)

func loadPlacement(s interface{ Get([]byte) []byte }) (p placement, found bool) {
	data := s.Get(placementKey)
	if data != nil {
		codec.StoredIn(data, &p)
	}
	return p, data != nil
}

// Steady reads a group's rows. It returns the version of its map, or false if a switch that involves it is under way.
func Steady(s interface{ Get(key []byte) []byte }) (version uint64, ok bool) {
	p, _ := loadPlacement(s)
	return p.Claims.version(), p.steady()
}

func (p *placement) steady() bool {
	return len(p.Early) == 0 && !p.Out.handedOver() && (p.In == nil || !p.In.Adopted)
}

// Serves reads a group's rows, and returns the slots that a shard on them would serve.
func Serves(s interface{ Get(key []byte) []byte }, self group.Index, shards int) slot.Set {
	p, found := loadPlacement(s)
	if p.Survey.Open {
		return nil
	} else if !found {
		p.Claims = foundingClaims(shards)
	}
	return p.working().of(self).slots()
}

// IsAnothers reads a group's rows, and reports whether a channel is another shard's. The group may then have only some of its rows.
func IsAnothers(s interface{ Get(key []byte) []byte }, self group.Index, shards int, alias ln.ShortID) bool {
	p, _ := loadPlacement(s)
	if len(p.Claims) == 0 {
		p.Claims = foundingClaims(shards)
	}
	dir := slot.NewDirectory(self, p.Claims.asMap(shards))
	dir.ReadOldIDs = func(shard int) slot.OldIDs { return s.Get(keyspace.OldIDsKey(shard)) }
	owner, ok := dir.OwnerOfID(alias)
	return ok && owner != self
}

// member is what every group does about moves, whether or not it is a party to them.
type member struct {
	Node
	placement
	env  group.Env
	self group.Index
	box  *mail.Box
	dir  *slot.Directory
	// dirty says that the placement has changed in this Step.
	dirty bool
	// told is the last map that OnMap was given.
	told *slot.Map
	poll poll
	// rivals names the surveys of other groups that have asked this one during its own.
	rivals []uint64
}

func newMember(node Node, env group.Env, box *mail.Box) *member {
	m := &member{Node: node, env: env, self: env.Self(), box: box}
	if node.Hub {
		var found bool
		m.placement, found = loadPlacement(env)
		box.LoadHeld()
		if found {
			box.CheckAddresses()
		}
		if !found && m.self >= group.Shard(node.Shards) {
			m.Vacant, m.dirty = true, true
		}
	}
	if len(m.Claims) == 0 {
		m.Claims = foundingClaims(node.Shards)
	}
	m.dir = keyspace.NewDirectory(env, m.working().asMap(node.Shards))
	return m
}

// working is the map that the group goes by.
func (p *placement) working() claims {
	if p.Out.handedOver() {
		return p.Claims.without(p.Out.Move.Slots.Intersect(p.Claims.of(p.Out.Move.From).slots())).merge(p.Out.claim())
	}
	return p.Claims
}

func (m *member) mine() slot.Set { return m.Claims.of(m.self).slots() }

// used reports whether the group has had slots, or may have.
func (m *member) used() bool { return !m.Vacant || m.Survey.ID != 0 }

// learn takes the newer of another group's claims. Hearsay about our own slots counts for nothing, and no word gives
// us a slot, since we would lack its rows.
func (m *member) learn(from group.Index, heard claims) {
	hearsay := heard.without(m.mine().Union(heard.of(m.self).slots()))
	m.Claims, m.dirty = m.Claims.merge(slices.Concat(hearsay, heard.of(from))...), true
}

// bystand handles the letters that any group may get.
func (m *member) bystand(from group.Index, letter mail.MoveLetter) {
	switch l := letter.(type) {
	case *moved:
		m.learn(from, claims{l.Claim})
		m.box.Send(from, &cut{Token: l.Token, Of: m.self, Target: l.Claim.Owner})
	case *arrived:
		m.Early, m.dirty = append(m.Early, l.Claim), true
	case *announcement:
		m.learn(from, l.Claims)
		if len(l.Claims.within(m.working().of(m.self).slots())) > 0 { // It gave up waiting for us, and has served some of ours.
			m.Offset.Overrides++
		}
		m.Early = slices.DeleteFunc(m.Early, func(c claim) bool { return c.Owner == from })
	}
}

// holdLetters has the Box hold the letters that could overtake others which are on their way through a source.
func (m *member) holdLetters() {
	m.Early = slices.DeleteFunc(m.Early, func(c claim) bool { return m.Claims.within(c.Slots).version() >= c.Version })
	held := claims(m.Early).owners()
	if in := m.In; in != nil && in.handover != nil {
		held = append(held, senders(in.handover.Claims, in.Proposal.Move)...)
	} else if in != nil {
		held = append(held, in.Awaited...)
	}
	m.box.Hold(held)
}

// bystanders lists the groups that exchange letters with slots, apart from a move's two ends.
func bystanders(c claims, move Move) []group.Index {
	return except(append(c.owners(), group.Control), move.From, move.To)
}

// senders lists the groups that may have letters for the slots on their way to the source.
func senders(c claims, move Move) []group.Index {
	if move.Merge {
		return append(bystanders(c, move), move.To)
	}
	return bystanders(c, move)
}

func (m *member) announce(also ...group.Index) {
	for _, g := range except(distinct(m.Claims.owners(), also, []group.Index{group.Control}), m.self) {
		m.box.Send(g, &announcement{Claims: m.working().of(m.self)})
	}
}

func (m *member) known() []group.Index {
	if m.Known == nil {
		return nil
	}
	return m.Known()
}

func (m *member) save() {
	if m.dirty {
		m.env.Put(placementKey, codec.Marshal(&m.placement))
		m.dirty = false
	}
	if now := m.dir.Map; m.OnMap != nil && now != m.told && !m.Survey.Open {
		m.told = now
		m.env.After(func() { m.OnMap(m.self, now) })
	}
}

// useMap has the group go by its claims from now on.
func (m *member) useMap() {
	if m.dirty {
		m.box.CheckAddresses()
	}
	if next := m.working().asMap(m.Shards); next.Version != m.dir.Version || !slices.Equal(next.Spans, m.dir.Spans) {
		m.dir.Map = next
	}
}

// GetMap asks any group for its map. GroupMap is the answer.
type GetMap struct{}

// Effect implements op.Request.
func (*GetMap) Effect() op.Effect { return op.Looks }

// GroupMap is what one group goes by. A group without slots is not told of other groups' moves.
type GroupMap struct {
	Map *slot.Map `cbor:"1,keyasint"`
}
