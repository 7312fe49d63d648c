package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/shard/service"
)

const (
	// Room is reported at most every roomPause, and at least every roomRefresh, so that a former leader's last report is soon overruled.
	roomPause   = 100 * time.Millisecond
	roomRefresh = 2 * time.Second
	// offlineRoomFor is how long routes still begin at a peer that is offline. Otherwise a failover would leave a payment with no route.
	offlineRoomFor = 10 * time.Second
)

// firstHops is the service that tells the route search how much the shard's channels to routing peers can send.
type firstHops struct {
	*host
	routing  []firstHop
	reported time.Time
}

type firstHop struct {
	peer ln.NodeID
	// online is when it was last seen connected, or the leader started.
	online time.Time
}

func (f *firstHops) start(r *service.Registry) {
	for _, id := range f.Named.Routing() {
		if f.owns(id) {
			f.routing = append(f.routing, firstHop{id, f.env.Now()})
		}
	}
	r.OnRelease(func() { f.routing = slices.DeleteFunc(f.routing, func(hop firstHop) bool { return !f.owns(hop.peer) }) })
	if f.SetRoom != nil && len(f.routing) > 0 {
		r.OnStep(service.Finish, f.report)
	}
}

func (f *firstHops) report() (due time.Time) {
	now := f.shared.Now
	if next := f.reported.Add(roomPause); now.Before(next) {
		return next
	}
	f.reported = now
	for i := range f.routing {
		f.SetRoom(f.routing[i].peer, f.roomOf(&f.routing[i]))
	}
	return now.Add(roomRefresh)
}

func (f *firstHops) roomOf(hop *firstHop) (room []ln.Msat) {
	r := f.peers[hop.peer]
	if r != nil && r.link != nil {
		hop.online = f.shared.Now
	}
	if r == nil || f.shared.Now.Sub(hop.online) > offlineRoomFor {
		return nil
	}
	for _, e := range r.channels {
		if spendable := e.SoonSpendable(); spendable > 0 {
			room = append(room, spendable)
		}
	}
	return room
}
