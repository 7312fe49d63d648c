package judge

import (
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Disagreement says why the hub's channels and the phones' have not converged, or returns "".
func Disagreement(hub, phones []*pb.Channel) string {
	ends := map[string][2]*pb.Channel{}
	for side, channels := range [][]*pb.Channel{hub, phones} {
		for _, ch := range channels {
			both := ends[ch.ChannelId]
			both[side] = ch
			ends[ch.ChannelId] = both
		}
	}
	for id, both := range sorted(ends) {
		if !agree(both[0], both[1]) {
			return fmt.Sprintf("channel %s is {%v} at the hub and {%v} at the phone", id, both[0], both[1])
		}
	}
	return ""
}

// agree reports whether two ends of a channel have converged. Either is nil if it does not list it.
func agree(a, b *pb.Channel) bool {
	if !live(a) && !live(b) {
		return a.GetStatus() == b.GetStatus() || a == nil || b == nil
	}
	for _, ch := range []*pb.Channel{a, b} {
		if !live(ch) || !ch.Online || ch.Paused || ch.Htlcs > 0 || ch.InFlightMsat > 0 {
			return false
		}
	}
	for _, c := range a.Candidates {
		if twin := candidate(b, c.FundingOutpoint); !c.Signed || !twin.GetSigned() || c.LocalChangeSat != twin.RemoteChangeSat {
			return false
		}
	}
	return a.FundingOutpoint == b.FundingOutpoint && len(a.Candidates) == len(b.Candidates) && a.LocalMsat == b.RemoteMsat &&
		a.LocalCommitmentNumber == b.RemoteCommitmentNumber && a.RemoteCommitmentNumber == b.LocalCommitmentNumber
}

// checkConvergence looks, after each calm, for a moment at which each phone agreed with the hub.
func (j *judge) checkConvergence() {
	listings := calling(j.Calls, "ListChannels")
	for _, calm := range j.Calms {
		j.checkAnswered(calm)
		latest, waiting := map[string]*record.Call{}, map[string]string{}
		for name := range j.Nodes {
			if name != record.Hub {
				waiting[name] = "it or the hub gave no listing"
			}
		}
		for _, c := range listings {
			if !c.OK() || c.Start < calm || c.End > calm+convergeWithin || len(waiting) == 0 {
				continue
			}
			latest[c.Node] = c
			for phone := range waiting {
				if latest[record.Hub] == nil || latest[phone] == nil {
					continue
				}
				shared := slices.DeleteFunc(slices.Clone(channelsIn(latest[record.Hub])), func(ch *pb.Channel) bool { return ch.NodeId != j.Nodes[phone] })
				if why := Disagreement(shared, channelsIn(latest[phone])); why != "" {
					waiting[phone] = why
					continue
				}
				if c.End-calm > j.SlowestConvergence {
					j.SlowestConvergence, j.SlowestCause = c.End-calm, fmt.Sprintf("%s, until %.3f: %s", phone, c.End, waiting[phone])
				}
				delete(waiting, phone)
			}
		}
		for phone, why := range sorted(waiting) {
			j.breach(Converges, "%s had not converged 60 s after the calm at %.3f: %s", phone, calm, why)
		}
	}
}

// checkAnswered checks that whatever a client had begun before a calm got its answer in time.
func (j *judge) checkAnswered(calm float64) {
	for op, calls := range sorted(j.ops) {
		late := func(c *record.Call) bool { return !strings.HasPrefix(c.Method, "Get") && c.End > calm+convergeWithin }
		if i := slices.IndexFunc(calls, late); op != "" && calls[0].Start < calm && i >= 0 {
			j.breach(Converges, "%s was still being asked for 60 s after the calm at %.3f, in %v", op, calm, calls[i])
		}
	}
}
