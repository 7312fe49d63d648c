package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/workload"
)

// Options is what is chosen at run time. A zero count is chosen to suit the host and the workload.
type Options struct {
	Scale, Load                                                 float64
	HubMachines, HubCores, HubShards, HubWorkers, PeerProcesses int
	// Keep holds on to the record of every payment, which the audit otherwise reads and forgets.
	Keep bool
	// Close is how many channels the audit ends by force-closing.
	Close int
	// Dir is where to keep the run's logs and data. If empty, they go in a temporary directory that
	// is removed at the end, except for the logs of a run that failed.
	Dir string
	// Profile writes each process's CPU profile of the measured interval, and its heap profile at the end, beside its log.
	Profile bool
	// Progress gets a line now and then.
	Progress io.Writer
}

const (
	maxProcesses = 1024
	// maxConnections is what one process may hold, out of a limit of 20,000 descriptors.
	maxConnections = 18_000
	// peersPerProcess is the most that share a process by default.
	peersPerProcess = 8000
	// Two peers do about twice the hub's work for a payment, so the hub gets one core in three.
	coresPerHubCore = 3
	// coresPerShard leaves a shard's worker the cores that its sockets, log and store need.
	coresPerShard = 2.5
	// A heap may grow by this much for each thread between collections.
	hubHeadroom, peerHeadroom = 64 << 20, 256 << 20
)

// layout is how a run is spread over the host.
type layout struct {
	Options
	hubCPUs, peerCPUs       []int
	hubThreads, peerThreads int
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func hitsOneMachine(f workload.Fault) bool {
	return f.Kind != workload.Drop && f.Target != workload.TargetAll
}

// spread fills in the defaults and checks that the run fits.
func (o Options) spread(plan *workload.Schedule) (layout, error) {
	cpus, err := proc.Cores()
	if err != nil {
		return layout{}, err
	}
	peers := len(plan.Peers)
	inRange := func(name string, n, most int) error {
		if n < 0 || n > most {
			return fmt.Errorf("%s: must be from 1 to %d, not %d", name, most, n)
		}
		return nil
	}
	if err := errors.Join(inRange("hub-machines", o.HubMachines, 64), inRange("hub-cores", o.HubCores, len(cpus)),
		inRange("hub-shards", o.HubShards, 1024), inRange("hub-workers", o.HubWorkers, 1024),
		inRange("peer-processes", o.PeerProcesses, min(peers, maxProcesses))); err != nil {
		return layout{}, err
	}

	l := layout{Options: o}
	l.HubMachines = cmp.Or(o.HubMachines, max(3, ceilDiv(peers, maxConnections)))
	l.HubCores = cmp.Or(o.HubCores, max(1, len(cpus)/coresPerHubCore))
	l.hubCPUs, l.peerCPUs = cpus[:l.HubCores], cpus[l.HubCores:]
	if len(l.peerCPUs) == 0 {
		l.peerCPUs = cpus
	}
	l.PeerProcesses = cmp.Or(o.PeerProcesses, min(peers, max(ceilDiv(len(l.peerCPUs), 4), ceilDiv(peers, peersPerProcess))))
	l.hubThreads = max(2, ceilDiv(l.HubCores, l.HubMachines))
	l.peerThreads = ceilDiv(len(l.peerCPUs), l.PeerProcesses)
	l.HubShards = cmp.Or(o.HubShards, l.HubMachines*max(1, int(math.Round(float64(l.HubCores)/float64(l.HubMachines)/coresPerShard))))
	l.HubWorkers = cmp.Or(o.HubWorkers, min(l.hubThreads, ceilDiv(l.HubShards, l.HubMachines)))

	switch {
	case l.HubMachines == 2:
		return l, errors.New("hub-machines: must be 1, or at least 3 to hold three replicas")
	case o.Close < 0:
		return l, fmt.Errorf("force-close: must be 0 or more, not %d", o.Close)
	case l.HubMachines < 3 && slices.ContainsFunc(plan.Faults, hitsOneMachine):
		return l, errors.New("hub-machines: a workload with a one-machine fault needs at least 3")
	case ceilDiv(peers, min(l.HubMachines, l.HubShards)) > maxConnections:
		return l, fmt.Errorf("hub-machines: %d peers need at least %d, with a shard each, to stay within the limit on descriptors", peers, ceilDiv(peers, maxConnections))
	case ceilDiv(peers, l.PeerProcesses) > maxConnections:
		return l, fmt.Errorf("peer-processes: %d peers need at least %d to stay within the limit on descriptors", peers, ceilDiv(peers, maxConnections))
	}
	return l, nil
}
