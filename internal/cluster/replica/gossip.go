package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/sys/bell"
)

const (
	rosterFile = "MACHINES"
	// rosterPacket begins no packet of a Core.
	rosterPacket = 0
	// roundEvery is how often a machine sends its roster to the others, and weighs the cluster.
	roundEvery = balance.Round
	// echoGap keeps machines that cannot hear one another from hurrying each other's reports without end.
	echoGap = 20 * time.Millisecond
	// A drained machine that holds nothing is dialled only for this long after it was last heard.
	drainedPatience = 10 * time.Second
)

// gossip is what a machine knows of the others.
type gossip struct {
	// news is rung when the roster or the Door needs attention, and due when the others should be sent a report.
	news, due bell.Bell
	joined    atomic.Bool
	door      atomic.Pointer[Door]
	height    atomic.Int32
	estimate  atomic.Int64
	born      time.Time
	// awaited is as in a balance.Condition, by the last round.
	awaited atomic.Int64
	// serving says that this machine has met a peer or taken a request that changes something, or has heard that another has.
	serving atomic.Bool
	// announcing has this machine's own handovers to come, and announced those of all.
	announcing announcements
	announced  atomic.Pointer[[]core.Wish]
	// writing is held while the roster goes to the disk.
	writing sync.Mutex

	mu     sync.Mutex
	roster roster // as it is on the disk
	heard  map[int]hearsay
}

// report is what a machine tells the others in each round.
type report struct {
	// Roster is as it is on the disk.
	Roster   roster        `cbor:"1,keyasint"`
	Crowd    balance.Crowd `cbor:"2,keyasint"`
	Unfit    string        `cbor:"3,keyasint"`
	Height   int32         `cbor:"4,keyasint"`
	Estimate ln.FeeRate    `cbor:"5,keyasint"`
	DiskHung bool          `cbor:"6,keyasint"`
	DiskLow  bool          `cbor:"7,keyasint"`
	Health   health        `cbor:"8,keyasint"`
	Version  Version       `cbor:"40,keyasint"`
	// RunsGroups and Joined are as in presence.go. Unlinked has the active machines to which its own link is down.
	RunsGroups bool  `cbor:"9,keyasint"`
	Joined     bool  `cbor:"10,keyasint"`
	Unlinked   []int `cbor:"11,keyasint"`
	// Referred and Deserted are as in arrivals.go.
	Referred []int `cbor:"12,keyasint"`
	Deserted bool  `cbor:"13,keyasint"`
	// Date is by the sender's own clock, and DateCredit as in clock.go.
	Date       time.Time `cbor:"14,keyasint"`
	DateCredit credit    `cbor:"15,keyasint"`
	// Sent is the sender's age. Echoes has, by machine, the Sent of its last report plus the time for which
	// the sender has held that. What a machine's age exceeds its echo by is a round trip.
	Sent   time.Duration         `cbor:"16,keyasint"`
	Echoes map[int]time.Duration `cbor:"17,keyasint"`
	// Handovers are those that the sender has announced.
	Handovers []core.Wish `cbor:"18,keyasint,omitzero"`
	// Serving is as in gossip.
	Serving bool `cbor:"19,keyasint,omitzero"`
	// Catalog is sent only while some machine reports another CatalogSum.
	Catalog    []AddedGroup `cbor:"50,keyasint,omitzero"`
	CatalogSum uint64       `cbor:"51,keyasint,omitzero"`
	// Map and Bulletin are the Door's.
	Bulletin []byte    `cbor:"53,keyasint,omitzero"`
	Map      *slot.Map `cbor:"52,keyasint,omitzero"`
}

// hearsay is another machine's last report.
type hearsay struct {
	report
	at        time.Time
	roundTrip time.Duration // zero if it is not known
}

// Door is where a cluster machine's peers come in. Its methods must be quick.
type Door interface {
	// Connections returns how many are open, and the most that can be.
	Connections() (open, most int)
	// Bypassed reports whether peers come only by way of the other machines.
	Bypassed() bool
	// KeptOut reports whether a full network has kept callers out so lately.
	KeptOut(within time.Duration) bool
	// Wait returns how long the shards' events have lately been queued, or zero if there were next to no payments.
	Wait() time.Duration
	// Map returns the newest map of slots among the groups that lead here, or nil if none does.
	Map() *slot.Map
	// Bulletin returns whatever else the node has to tell its other machines.
	Bulletin() []byte
	// Relist says that Members, Heirs, the Catalog or the Maps may have changed.
	Relist()
	// Relocate says that Leader has changed for groups whose Apps cannot be stopped.
	Relocate()
}

// Attach keeps a Door informed, and leads from going to a machine that has no room for their peers.
func (h *Host) Attach(d Door) {
	h.gossip.door.Store(&d)
	h.gossip.news.Ring()
}

// Maps returns what the other machines' Doors have said of late.
func (h *Host) Maps() (all []*slot.Map) {
	for _, theirs := range h.recentReports() {
		if theirs.Map != nil {
			all = append(all, theirs.Map)
		}
	}
	return all
}

// Bulletin returns the last of another machine's Door.
func (h *Host) Bulletin(machine int) []byte { return h.heard(machine).Bulletin }

// ReportSoon has the other machines told of a change in the Door's Map or Bulletin. It does not block.
func (h *Host) ReportSoon() { h.gossip.due.Ring() }

// conditions returns what each machine says of itself. Nothing is known of one that cannot be reached.
func (h *Host) conditions(machines int) []balance.Condition {
	all := make([]balance.Condition, machines)
	for machine := range all {
		health := h.health(machine)
		all[machine].Verdict, all[machine].Loading = health.Verdict, health.Vitals.Loading
		all[machine].Busy, all[machine].Use, all[machine].Wait = health.Vitals.Busy, health.Vitals.Use, health.Vitals.Wait
		all[machine].Awaited = int(h.gossip.awaited.Load())
		if machine == h.cfg.Self {
			all[machine].Crowd = h.crowd()
		} else if h.reaches(machine) {
			all[machine].Crowd = h.heard(machine).Crowd
		}
	}
	return all
}

// Full reports whether another machine has said that it has no room for more peers.
func (h *Host) Full(machine int) bool { return h.heard(machine).Crowd.Full() }

func (h *Host) crowd() (c balance.Crowd) {
	if d := h.gossip.door.Load(); d != nil {
		c.Open, c.Most = (*d).Connections()
	}
	return c
}

func (h *Host) loadRoster() error {
	h.gossip.news, h.gossip.due, h.gossip.heard, h.gossip.born = bell.New(), bell.New(), map[int]hearsay{}, time.Now()
	if err := h.dir.Load(rosterFile, &h.gossip.roster); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if settings := h.cfg.settings(); !h.gossip.roster.knows(settings) {
		h.gossip.roster = h.gossip.roster.merge(settings)
		return h.dir.Save(rosterFile, h.gossip.roster)
	}
	return nil
}

func (h *Host) roster() roster {
	h.gossip.mu.Lock()
	defer h.gossip.mu.Unlock()
	return h.gossip.roster
}

func (h *Host) heard(machine int) hearsay {
	h.gossip.mu.Lock()
	defer h.gossip.mu.Unlock()
	return h.gossip.heard[machine]
}

func (h *Host) receiveRoster(from int, body []byte) {
	var theirs report
	err := codec.Unmarshal(body, &theirs)
	for machine := range theirs.Roster {
		if machine < 0 || machine >= MaxMachines {
			err = fmt.Errorf("it lists machine %d", machine)
		}
	}
	if err != nil {
		h.cfg.Log.Error("dropped a bad list of machines", "machine", from, "error", err)
		return
	}
	if theirs.Serving {
		h.noteServing()
	}
	heard := hearsay{report: theirs, at: time.Now()}
	echo, echoed := theirs.Echoes[h.cfg.Self]
	if echoed {
		heard.roundTrip = max(heard.at.Sub(h.gossip.born)-echo, 0) // An echo of an earlier life is ahead.
	}
	if heard.roundTrip > 0 {
		defer h.meetClock(from) // once the report is stored
	}
	h.gossip.mu.Lock()
	defer h.gossip.mu.Unlock()
	if was := h.gossip.heard[from]; time.Since(was.at) >= goneAfter || theirs.Sent < was.Sent || !echoed && time.Since(was.at) > echoGap {
		h.gossip.due.Ring() // It has just come, and waits for an echo.
	}
	if !h.gossip.roster.knows(theirs.Roster) || !slices.Equal(theirs.Handovers, h.gossip.heard[from].Handovers) {
		h.gossip.news.Ring()
	}
	if last := h.gossip.heard[from]; !theirs.Map.Equal(last.Map) || theirs.Catalog != nil && theirs.CatalogSum != h.catalog.Load().sum {
		h.gossip.news.Ring()
	}
	h.gossip.heard[from] = heard
}

// amend stores what edit adds to the roster. A failed write stops the machine, like any other.
func (h *Host) amend(edit func(roster) (roster, error)) error {
	h.gossip.writing.Lock()
	defer h.gossip.writing.Unlock()
	if h.stopped() {
		return errStopped()
	}
	now := h.roster()
	more, err := edit(now)
	if err != nil || now.knows(more) {
		return err
	}
	next := now.merge(more)
	if err := h.dir.Save(rosterFile, next); err != nil {
		h.stop(fmt.Errorf("storing the list of machines in %s: %w", h.cfg.Dir, err))
		return errStopped()
	}
	h.gossip.mu.Lock()
	h.gossip.roster = next
	h.gossip.mu.Unlock()
	h.gossip.news.Ring()
	h.gossip.due.Ring()
	return nil
}

// storeHearsay adds what the others have told this machine to its catalog and its roster.
func (h *Host) storeHearsay() error {
	for _, theirs := range h.recentReports() {
		if err := h.Enlist(theirs.Catalog...); err != nil {
			return err
		}
	}
	return h.amend(func(r roster) (roster, error) {
		h.gossip.mu.Lock()
		defer h.gossip.mu.Unlock()
		for _, theirs := range h.gossip.heard {
			r = r.merge(theirs.Roster)
		}
		return r, nil
	})
}

// keepReporting waits for no worker and no disk, since the others must hear when one hangs.
func (h *Host) keepReporting() {
	round := time.NewTicker(roundEvery)
	defer round.Stop()
	for {
		h.broadcast([][]byte{append([]byte{rosterPacket}, codec.Marshal(h.report())...)})
		select {
		case <-round.C:
		case <-h.gossip.due:
		case <-h.stopping:
			return
		}
	}
}

func (h *Host) report() report {
	mine := report{
		Roster: h.roster(), Crowd: h.crowd(), Unfit: h.Unfit(h.cfg.Self), Height: h.gossip.height.Load(), DiskHung: h.DiskHung(),
		Health: h.health(h.cfg.Self), DiskLow: h.Space().Low(), RunsGroups: h.runsGroups(), Joined: h.gossip.joined.Load(),
	}
	for machine, m := range h.members(mine.Roster) {
		if !m.Drained && !h.Linked(machine) {
			mine.Unlinked = append(mine.Unlinked, machine)
		}
	}
	mine.Handovers = h.gossip.announcing.wishes(time.Now())
	mine.Version, mine.Serving = h.Version(h.cfg.Self), h.gossip.serving.Load()
	mine.Catalog, mine.CatalogSum = h.catalogToReport()
	if d := h.gossip.door.Load(); d != nil {
		mine.Map, mine.Bulletin = (*d).Map(), (*d).Bulletin()
	}
	mine.Sent, mine.Echoes = h.echoes()
	mine.Referred, mine.Deserted = h.arrivals.referrals(), h.arrivals.deserted.Load() > 0
	mine.Date, mine.Estimate = time.Now(), ln.FeeRate(h.gossip.estimate.Load())
	mine.DateCredit = h.clock.credit(mine.Date)
	return mine
}

func (h *Host) echoes() (age time.Duration, echoes map[int]time.Duration) {
	h.gossip.mu.Lock()
	defer h.gossip.mu.Unlock()
	echoes = map[int]time.Duration{}
	for machine, theirs := range h.gossip.heard {
		if held := time.Since(theirs.at); held < answerLife {
			echoes[machine] = theirs.Sent + held
		}
	}
	return time.Since(h.gossip.born), echoes
}

func (h *Host) broadcast(packets [][]byte) {
	for machine := range h.Members() {
		if machine != h.cfg.Self {
			h.mesh.Send(machine, packets)
		}
	}
}

// relist tells the mesh, the Door and the Cores which machines there are.
func (h *Host) relist(members []Member, groups []GroupStatus) {
	addrs := make([]string, len(members))
	for machine, m := range members {
		if m.Needed(Held(groups, machine)) || time.Since(h.heard(machine).at) < drainedPatience {
			addrs[machine] = m.Mesh
		}
	}
	h.mesh.Relist(addrs)
	zones := h.Placement().Zones
	h.noteCrews(groups, zones)
	h.noteAnnounced()
	joined := len(groups) > 0 && !slices.ContainsFunc(groups, waits) && h.hasWholeCatalog(groups)
	if h.gossip.joined.Swap(joined) != joined {
		h.gossip.due.Ring()
	}
	if d := h.gossip.door.Load(); d != nil {
		(*d).Relist()
	}
	h.tellCores(func(c *core.Core) {
		c.Grow(len(members))
		c.SetZones(zones)
	})
}
