package audit

import (
	"time"

	"harborlane.example/spliced/internal/lab/record"
)

// Machine is one hub machine's means over the seconds that are measured.
type Machine struct {
	Leads     float64 `json:"leads"`
	Cores     float64 `json:"cores_used"`
	Waiting   float64 `json:"threads_waiting"`
	EventCost float64 `json:"event_us"`
	Gate      Millis  `json:"gate_ms"`
	RoundTrip Millis  `json:"round_trip_ms"`
	Packets   float64 `json:"packets_per_s"`
	Network   float64 `json:"network_bytes_per_s"`
	Disk      float64 `json:"disk_bytes_per_s"`
}

func machines(used []record.MachineUsage) []Machine {
	all := make([]Machine, len(used))
	for i, u := range used {
		seconds := float64(max(u.Seconds, 1))
		all[i] = Machine{
			Leads: float64(u.Leads) / seconds, Cores: u.CPU.Seconds() / seconds, Waiting: u.Wait.Seconds() / seconds,
			EventCost: float64(u.StepTime) / float64(max(u.Events, 1)) / float64(time.Microsecond),
			Gate:      Millis(u.GateTime / max(u.Effects, 1)), RoundTrip: Millis(float64(u.RoundTrip) / seconds),
			Packets: float64(u.Packets) / seconds, Network: float64(u.NetworkBytes) / seconds, Disk: float64(u.DiskBytes) / seconds,
		}
	}
	return all
}
