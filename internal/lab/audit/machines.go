package audit

import (
	"time"

	"harborlane.example/spliced/internal/lab/record"
)

// Machine is one hub machine's means over some seconds.
type Machine struct {
	Leads     float64 `json:"leads"`
	Cores     float64 `json:"cores_used"`
	Waiting   float64 `json:"threads_waiting"`
	EventCost float64 `json:"event_us"`
	Flush     Millis  `json:"flush_ms"`
	RoundTrip Millis  `json:"round_trip_ms"`
	Packets   float64 `json:"packets_per_s"`
	Network   float64 `json:"network_bytes_per_s"`
	Disk      float64 `json:"disk_bytes_per_s"`
	// Loads is the whole time that it spent loading groups.
	Loads Millis `json:"loads_ms"`
	Host
}

// Host is what hub machines and the peers' hosts both report.
type Host struct {
	// Busy counts the cores that any program or the kernel used, and Stolen those that the hypervisor withheld.
	Busy   float64 `json:"host_cores_used"`
	Stolen float64 `json:"host_cores_stolen"`
	Gate   Millis  `json:"gate_ms"`
	// Checkpoints is how many were under way.
	Checkpoints float64 `json:"checkpoints"`
	// These are sums, as in core.Meter.
	LongSteps Millis `json:"long_steps_ms"`
	Stalls    Millis `json:"stalls_ms"`
	// Slow counts the slow payments with an end there.
	Slow int `json:"slow"`
}

// usageIn sums the seconds from first until before end. It counts those that the host has reported, but one at least.
func usageIn(used record.HostUsage, first, end int) (sum record.Usage, seconds float64) {
	for second := first; second < end; second++ {
		if u, ok := used[second]; ok {
			sum.Add(u)
			seconds++
		}
	}
	return sum, max(seconds, 1)
}

func hostOf(u record.Usage, seconds float64) Host {
	return Host{
		Busy: time.Duration(u.HostBusy).Seconds() / seconds, Stolen: time.Duration(u.HostStolen).Seconds() / seconds,
		Gate: Millis(u.GateTime / max(u.Effects, 1)), Checkpoints: float64(u.Checkpoints) / seconds,
		LongSteps: Millis(u.LongStepTime), Stalls: Millis(u.StallTime),
	}
}

// machines covers the seconds from first until before end.
func (a *auditor) machines(first, end int) (all []Machine) {
	for i, used := range a.run.Machines {
		u, seconds := usageIn(used, first, end)
		m := Machine{
			Leads: float64(u.Leads) / seconds, Cores: u.CPU.Seconds() / seconds, Waiting: u.Wait.Seconds() / seconds,
			EventCost: float64(u.StepTime) / float64(max(u.Events, 1)) / float64(time.Microsecond),
			Flush:     Millis(float64(u.Flush) / seconds), RoundTrip: Millis(float64(u.RoundTrip) / seconds),
			Packets: float64(u.Packets) / seconds, Network: float64(u.NetworkBytes) / seconds, Disk: float64(u.DiskBytes) / seconds,
			Loads: Millis(u.LoadTime), Host: hostOf(u, seconds),
		}
		for second := first; second < end; second++ {
			m.Slow += a.slowness.bySecond[second].machines[i]
		}
		all = append(all, m)
	}
	return all
}

func (a *auditor) peerHosts(second int) (all []Host) {
	for i, used := range a.run.PeerHosts {
		all = append(all, hostOf(used[second], 1))
		all[i].Slow = a.slowness.bySecond[second].peerHosts[i]
	}
	return all
}
