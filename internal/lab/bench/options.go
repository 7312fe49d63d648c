package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strconv"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/sys/descriptors"
)

// Role is a host's part in a run.
type Role string

// The roles.
const (
	All   Role = ""
	Lead  Role = "lead"
	Hub   Role = "hub"
	Peers Role = "peers"
)

// Shape is what every host of a run must be told alike. A zero count is the product's default, or
// else chosen to suit the hosts and the workload.
type Shape struct {
	Scale, Load                                  float64
	HubMachines, HubCores, HubShards, HubWorkers int
	// HubLinkKBs, if set, caps what each machine sends to the others, in kB a second.
	HubLinkKBs int
	// LonePeers each have a process to themselves. The others share PeerProcesses.
	PeerHosts, PeerProcesses, LonePeers int
	// TurnSize, if set, is how many peers at a time come to have their channels opened, and return to have them audited.
	TurnSize int
	// Close is how many channels the audit ends by force-closing.
	Close int
	// Outside says that hub hosts will be failed from outside, so the lab is to record their outages as faults.
	Outside bool
	// FullOnions has the peers pay with the standard onion.
	FullOnions bool
	// AboveDust raises each payment of dust to the least amount that has an output.
	AboveDust bool
	// NoForeground has no peer say that it is in the foreground.
	NoForeground bool
	// OwnCores gives each hub machine on one host its own cores, even if no fault stops one.
	OwnCores bool
	// IgnoreRetryAfter has the payers retry on their own timetable, whatever an overloaded hub asks.
	IgnoreRetryAfter bool
}

// Options is what is chosen at run time.
type Options struct {
	Shape
	Role  Role
	Index int
	// Lead is the address at which the lead keeps the board.
	Lead string
	// Listen is where the others reach the lead's chain, a hub machine, which also takes the next port, or the first
	// of a peers host's routing peers, which take a port each.
	// If it is empty, free ports on loopback are used.
	Listen string
	// Keep holds on to the record of every payment, which the audit otherwise reads and forgets.
	Keep bool
	// Dir is where to keep the run's logs and data. If empty, they go in a temporary directory that
	// is removed at the end, except for the logs of a run that failed.
	Dir string
	// Profile writes each process's CPU profile of the measured interval, and its heap profile at the
	// end, beside its log.
	Profile bool
	// Phases follows a sample of the payments through their messages.
	Phases bool
	// Listings times the API's lists and the status page during the run.
	Listings bool
	// HubProgram is the splicelab that a hub machine runs, and NextProgram the one after an upgrade. Empty means this one.
	HubProgram, NextProgram string
	// Progress gets a line now and then.
	Progress io.Writer
}

const (
	maxHosts = 256
	// maxProcesses is the most of each kind for one host.
	maxProcesses = 4096
	// peersPerProcess is the most that share a process by default.
	peersPerProcess = 8000
	// Two peers do about 1.7 times the hub's work for a payment.
	coresPerHubCore = 2.6
	// The peers' heaps may grow by this much for each thread between collections.
	peerHeadroom    = 256 << 20
	anyLoopbackPort = "127.0.0.1:0"
)

// maxConnections is what one process may hold, out of a limit of 20,000 descriptors.
var maxConnections = descriptors.Divide(20_000).Peers

// layout is how a run is spread over the hosts, and over this one's cores.
type layout struct {
	Options
	asked             Shape
	hubCPUs, peerCPUs []int
	hubThreads        int
	// Of the peers, about so many are online at the most.
	peers, online int
}

func defaultHubCores(cores int) int { return max(1, int(float64(cores)/coresPerHubCore)) }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// share is the ith of n parts of a total, the larger parts first.
func share(total, i, n int) int { return (total + n - 1 - i) / n }

func hitsOneMachine(f workload.Fault) bool {
	return f.Kind != workload.Drop && f.Target != workload.TargetAll
}

// spread fills in the defaults that need no word from another host, and checks that the run fits.
func (o Options) spread(w *workload.Workload) (layout, error) {
	cpus, err := proc.Cores()
	if err != nil {
		return layout{}, err
	}
	l, peers := layout{Options: o, asked: o.Shape, hubCPUs: cpus, peerCPUs: cpus}, w.PeerCount(o.Scale)
	l.PeerHosts, l.HubShards = cmp.Or(o.PeerHosts, 1), cmp.Or(o.HubShards, config.Default(config.Hub).Shards)
	l.HubMachines = cmp.Or(o.HubMachines, w.Hub.Machines(), w.Hub.Replicas)
	l.HubMachines = cmp.Or(l.HubMachines, w.GrowsTo())
	l.makeRoom(w)
	mostCores := map[Role]int{All: len(cpus), Hub: len(cpus) * l.HubMachines}[o.Role]
	inRange := func(name string, n, most int) error {
		if n < 0 || n > most {
			return fmt.Errorf("%s: must be from 1 to %d, not %d", name, most, n)
		}
		return nil
	}
	if err := cmp.Or(inRange("hub-machines", cmp.Or(o.HubMachines, w.GrowsTo()), maxHosts), inRange("peer-hosts", o.PeerHosts, min(peers, maxHosts)),
		inRange("hub-cores", o.HubCores, cmp.Or(mostCores, math.MaxInt16)), inRange("hub-shards", o.HubShards, 1024),
		inRange("hub-workers", o.HubWorkers, 1024), inRange("hub-link-kbs", o.HubLinkKBs, 2_000_000),
		inRange("lone-peers", o.LonePeers, min(peers, maxProcesses*l.PeerHosts)),
		inRange("peer-processes", o.PeerProcesses, min(peers-o.LonePeers, maxProcesses*l.PeerHosts)), inRange("turn-size", o.TurnSize, peers), l.checkPlace(w)); err != nil {
		return l, err
	}

	switch o.Role {
	case All:
		l.Lead, l.HubCores = anyLoopbackPort, cmp.Or(o.HubCores, defaultHubCores(len(cpus)))
		l.hubCPUs = cpus[:l.HubCores]
		if l.HubCores < len(cpus) {
			l.peerCPUs = cpus[l.HubCores:]
		}
		l.hubThreads = max(2, ceilDiv(l.HubCores, l.HubMachines))
		// On shared cores, a machine that stops would leave its share to the survivors.
		l.OwnCores = l.HubCores%l.HubMachines == 0 && (o.OwnCores || slices.ContainsFunc(w.Faults, hitsOneMachine))
	case Hub:
		l.hubCPUs = cpus[:cmp.Or(share(o.HubCores, o.Index, l.HubMachines), len(cpus))]
		l.hubThreads = max(2, len(l.hubCPUs))
	}

	sharing := ceilDiv(l.online-o.LonePeers, l.PeerHosts)
	switch {
	case l.HubMachines == 2:
		return l, errors.New("hub-machines: must be 1, or at least 3 to hold three replicas")
	case l.HubMachines < w.Hub.Replicas || w.Hub.Zones > 0 && l.HubMachines != w.Hub.Machines():
		return l, errors.New("hub-machines: must be at least the workload's hub.replicas, and just as many as its zones have")
	case o.Listings && len(w.Faults) > 0:
		return l, errors.New("listings: needs a workload without faults")
	case o.Phases && o.Role != All:
		return l, errors.New("phases: needs a run on one host")
	case o.OwnCores && (!l.OwnCores || o.Role != All):
		return l, errors.New("own-cores: needs a run on one host, with hub-cores a multiple of hub-machines")
	case o.Close < 0:
		return l, fmt.Errorf("force-close: must be 0 or more, not %d", o.Close)
	case o.Role != All && o.HubCores > 0 && o.HubCores < l.HubMachines:
		return l, errors.New("hub-cores: must be at least one for each hub host")
	case o.PeerProcesses > 0 && o.PeerProcesses < l.PeerHosts:
		return l, errors.New("peer-processes: must be at least one for each peers host")
	case l.HubMachines < 3 && slices.ContainsFunc(w.Faults, hitsOneMachine):
		return l, errors.New("hub-machines: a workload with a one-machine fault needs at least 3")
	case ceilDiv(l.online, min(l.HubMachines, l.HubShards)) > maxConnections:
		return l, fmt.Errorf("hub-machines: %d peers need at least %d, with a shard each, to stay within the limit on descriptors", l.online, ceilDiv(l.online, maxConnections))
	case o.PeerProcesses > 0 && ceilDiv(sharing, o.PeerProcesses/l.PeerHosts) > maxConnections:
		return l, fmt.Errorf("peer-processes: %d peers need at least %d to stay within the limit on descriptors", l.online, l.PeerHosts*ceilDiv(sharing, maxConnections))
	}
	return l, nil
}

// makeRoom decides whether the peers come in turns, and how many machines those that are online need.
func (l *layout) makeRoom(w *workload.Workload) {
	l.peers = w.PeerCount(l.Scale)
	if l.TurnSize == 0 && w.Phones.OnlineShare() >= mostlyOffline {
		l.online, l.HubMachines = l.peers, cmp.Or(l.HubMachines, max(3, ceilDiv(l.peers, maxConnections)))
		return
	}
	l.online = w.PeakOnline(l.Scale, l.Load)
	needed := ceilDiv(l.online, maxConnections)
	if slices.ContainsFunc(w.Faults, hitsOneMachine) {
		needed++
	}
	l.HubMachines = cmp.Or(l.HubMachines, max(3, needed))
	left := min(l.HubMachines, l.HubShards)
	for _, f := range w.Faults {
		if f.For == workload.Forever && f.Zone {
			left -= w.Hub.PerZone
		} else if f.For == workload.Forever {
			left--
		}
	}
	l.TurnSize = cmp.Or(l.TurnSize, min(largestTurn, max(1, left)*maxConnections/turnsOfRoom))
	l.online = min(l.peers, max(l.online, (turnsOfRoom-1)*l.TurnSize))
}

// cpusOf returns the cores on which a hub machine runs.
func (l *layout) cpusOf(machine int) []int {
	if !l.OwnCores {
		return l.hubCPUs
	}
	each := l.HubCores / l.HubMachines
	return l.hubCPUs[machine*each:][:each]
}

// checkPlace checks the options that say which host this is.
func (l *layout) checkPlace(w *workload.Workload) error {
	if l.Role == All {
		if l.Index != 0 || l.Lead != "" || l.Listen != "" || l.PeerHosts > 1 || l.Outside {
			return errors.New("role: must be given with --index, --lead, --listen, --peer-hosts or --outside")
		}
		return nil
	}
	hosts := map[Role]int{Lead: 1, Hub: l.HubMachines, Peers: l.PeerHosts}[l.Role]
	switch {
	case hosts == 0:
		return fmt.Errorf("role: must be lead, hub or peers, not %q", l.Role)
	case l.Index < 0 || l.Index >= hosts:
		return fmt.Errorf("index: must be from 0 to %d for the role %s, not %d", hosts-1, l.Role, l.Index)
	case nextPort(l.Lead) == "":
		return fmt.Errorf("lead: must be HOST:PORT, not %q", l.Lead)
	case l.Listen != "" && nextPort(l.Listen) == "":
		return fmt.Errorf("listen: must be HOST:PORT, not %q", l.Listen)
	case l.Listen == "" && (l.Role != Peers || w.HasOutside()) && !proc.IsLoopback(l.Lead):
		return errors.New("listen: is needed, since other hosts cannot reach this one on loopback")
	case l.Dir == "" && l.Role == Hub && l.Outside:
		return errors.New("dir: is needed with --outside, so that the machine finds its disk when it is started again")
	}
	return nil
}

// nextPort returns the address one port on, or "" if there is none.
func nextPort(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	n, err := strconv.ParseUint(port, 10, 16)
	if host == "" || err != nil || n == 0 || n == math.MaxUint16 {
		return ""
	}
	return net.JoinHostPort(host, strconv.FormatUint(n+1, 10))
}

// hubCores is the total, which by default is all that the hub's hosts have.
func (s Shape) hubCores(hubs []hubHost) int {
	all := 0
	for _, h := range hubs {
		all += h.Cores
	}
	return cmp.Or(s.HubCores, all)
}
