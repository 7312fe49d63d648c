// Package rig sets up a chain, a hub of three machines and some phones as processes on Linux, the
// way the manual says to, with a proxy on every link between them.
package rig

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"harborlane.example/spliced/check/record"
)

// Founders is how many machines the hub begins with, unless it has zones.
const Founders = 3

// zones has those of a hub that has them, by machine. Each machine then holds every group.
var zones = []string{"a", "a", "b", "b", "c", "c"}

// Founders returns how many machines this hub begins with.
func (r *Rig) Founders() int {
	if r.config.Zones {
		return len(zones)
	}
	return Founders
}

// The hosts of a run that has several, by their place in Config.Hosts. The hub's machines take the
// last four in turn, so that a newcomer has a host to itself.
const (
	Clients    = 0 // with the chain, and the two phones that lose their disks
	phonesHost = 1
	hubHost    = 2
	HostCount  = hubHost + Founders + 1
)

// firstPort is where the ports begin on several hosts, which must agree on them without talking.
const firstPort = 11000

// Config describes a rig.
type Config struct {
	Bin       string // holds spliced and splicelab
	From      string // if set, holds the spliced that each node runs until it is upgraded
	Light     bool   // makes every fourth phone a light one, on one host
	Dir       string // gets the data and the logs
	Phones    int
	Newcomers int                             // more phones, on the clients' host
	AutoBump  bool                            // leaves the hub its default of bumping settlements by itself
	Zones     bool                            // gives the hub six machines in three zones, on one host
	Spares    int                             // hub machines that may be added
	Hosts     []string                        // IP addresses; with none, all runs on this host
	Here      int                             // this host's place among them, or -1
	Exited    func(p *Process, status string) // told of a process that ends by itself
}

// Node is a hub or a phone.
type Node struct {
	Name      string
	Tokens    map[string]string // by scope
	Machines  []*Process        // by number, with those that are yet to be added
	Addresses []string          // where peers reach each
}

// Rig is the processes of one run. Those of other hosts are there too, and nothing can be done to them.
type Rig struct {
	Chain     *Chain
	Hub       *Node
	Phones    []*Node
	Newcomers []*Node
	Network   *Network
	Trusted   *x509.CertPool // the certificates of the nodes' APIs

	config   Config
	loopback string
	electrum string // where the chain serves light phones
	port     int
	reserved map[string]net.Listener
	failure  error // of a port or a proxy, while they are laid out
}

// Build compiles spliced and splicelab into dir. The working directory must be in their module.
func Build(dir string) error {
	const cmd = "harborlane.example/spliced/cmd/"
	return run("go", "build", "-o", dir+"/", cmd+"spliced", cmd+"splicelab")
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, strings.Join(args, " "), err, out)
	}
	return nil
}

// New makes this host's proxies, and the nodes' directories unless another host has. It starts no process.
func New(config Config) (*Rig, error) {
	// A loopback address of its own keeps other programs off a killed process's ports.
	pid := os.Getpid()
	r := &Rig{
		config: config, Network: newNetwork(), Trusted: x509.NewCertPool(), port: firstPort, reserved: map[string]net.Listener{},
		loopback: fmt.Sprintf("127.%d.%d.%d", 64+pid>>16, pid>>8&255, pid&255),
	}
	r.lay()
	for _, listener := range r.reserved {
		listener.Close()
	}
	err := errors.Join(r.failure, os.MkdirAll(filepath.Join(config.Dir, "logs"), 0o700))
	if err == nil && (config.Hosts == nil || config.Here < 0) {
		err = r.initAll()
	}
	for _, n := range r.Nodes() {
		if err == nil {
			err = r.readCredentials(n)
		}
	}
	if err != nil {
		r.Network.close()
		return nil, err
	}
	return r, nil
}

// lay gives every process its addresses and proxies. A proxy is on its caller's host, where a cut can
// tell who is calling.
func (r *Rig) lay() {
	r.Chain = &Chain{r.process("chain", "", Clients)}
	r.Chain.command = []string{filepath.Join(r.config.Bin, "splicelab"), "chain", "--listen", r.Chain.listen, "--block-every", BlockEvery.String()}
	if r.config.Light {
		r.electrum = r.address(Clients)
		r.Chain.command = append(r.Chain.command, "--electrum", r.electrum)
	}
	if r.config.Hosts != nil { // by a proxy that is never cut
		r.Chain.URL = "http://" + r.proxy(Clients, 0, r.Chain.Process, r.Chain.Process, r.Chain.listen)
	}
	r.Hub = &Node{Name: record.Hub}
	for i := range r.Founders() + r.config.Spares {
		p := r.addMachine(r.Hub, fmt.Sprint("hub", i), filepath.Join(record.Hub, fmt.Sprint("machine", i)), hubHost+i%(Founders+1))
		p.mesh = r.address(p.host)
		if r.config.Zones {
			p.Zone = zones[i%len(zones)]
		}
		p.door = r.proxy(p.host, Mesh, nil, p, p.mesh)
	}
	for i, self := range r.Hub.Machines {
		for j, other := range r.Hub.Machines[:max(r.Founders(), i+1)] {
			address := other.mesh
			if other != self {
				address = r.proxy(self.host, Mesh, self, other, address)
			}
			machine := map[string]string{"mesh": address, "peer": r.Hub.Addresses[j]}
			if other.Zone != "" {
				machine["zone"] = other.Zone
			}
			self.machines = append(self.machines, machine)
		}
	}
	for i := range r.config.Phones {
		phone, host := &Node{Name: fmt.Sprint("phone", i)}, phonesHost
		if i < 2 {
			host = Clients
		}
		r.Phones = append(r.Phones, phone)
		r.addMachine(phone, phone.Name, phone.Name, host)
	}
	for i := range r.config.Newcomers {
		n := &Node{Name: fmt.Sprint(record.Newcomer, i)}
		r.Newcomers = append(r.Newcomers, n)
		r.addMachine(n, n.Name, n.Name, Clients)
	}
	for i, n := range r.Nodes()[1:] {
		if p := n.Machines[0]; r.config.Light && i%4 == i/4%4 { // so that they fall on each role that goes by a phone's number
			p.electrum = r.proxy(Clients, Blocks, p, r.Chain.Process, r.electrum)
		}
	}
}

func (r *Rig) here(host int) bool { return r.config.Hosts == nil || host == r.config.Here }

// address returns an unused address on a host. On one host it is held until all have been chosen.
func (r *Rig) address(host int) string {
	if r.config.Hosts != nil {
		r.port++
		return net.JoinHostPort(r.config.Hosts[host], strconv.Itoa(r.port))
	}
	listener, err := net.Listen("tcp", r.loopback+":0")
	if err != nil {
		r.failure = err
		return ""
	}
	r.reserved[listener.Addr().String()] = listener
	return listener.Addr().String()
}

// proxy returns an address on a host that leads to target. The caller is nil if many share the address.
func (r *Rig) proxy(host int, route Route, caller, callee *Process, target string) string {
	return r.listen(host, func(listener net.Listener) { r.Network.proxy(listener, route, caller, callee, target) })
}

// listen returns an unused address on a host, and has it served if that is this one.
func (r *Rig) listen(host int, serve func(net.Listener)) string {
	address := r.address(host)
	if !r.here(host) {
		return address
	}
	listener, held := r.reserved[address]
	if delete(r.reserved, address); !held {
		var err error
		if listener, err = net.Listen("tcp", address); err != nil {
			r.failure = err
			return address
		}
	}
	r.Network.listeners = append(r.Network.listeners, listener)
	serve(listener)
	return address
}

// process lays out a program. On the clients' host it serves calls on loopback, and on any other with TLS.
func (r *Rig) process(name, dir string, host int) *Process {
	p := &Process{
		Name: name, Dir: filepath.Join(r.config.Dir, dir), Elsewhere: !r.here(host),
		host: host, listen: r.address(host), exited: r.config.Exited, log: filepath.Join(r.config.Dir, "logs", name+".log"),
	}
	if r.config.Hosts != nil {
		if p.ip = r.config.Hosts[host]; host == Clients {
			p.listen = net.JoinHostPort("127.0.0.1", strconv.Itoa(r.port))
		}
	}
	if p.URL = "http://" + p.listen; p.hasTLS() {
		p.URL = "https://" + p.listen
	}
	return p
}

func (r *Rig) addMachine(n *Node, name, dir string, host int) *Process {
	p := r.process(name, dir, host)
	p.outdated = r.config.From != ""
	p.command = []string{r.spliced(p), "run", "--dir", p.Dir}
	p.server = &server{chain: r.Chain.URL, tips: map[string]json.RawMessage{}}
	own := r.listen(host, func(listener net.Listener) {
		go http.Serve(listener, p.server) //nolint:errcheck // it ends with the listener
	})
	p.peer, p.chain = r.address(host), r.proxy(host, Blocks, p, r.Chain.Process, own)
	door := host
	if n == r.Hub {
		door = phonesHost
	}
	n.Machines, n.Addresses = append(n.Machines, p), append(n.Addresses, r.proxy(door, Peers, nil, p, p.peer))
	return p
}

// spliced returns the program of the release that a process runs.
func (r *Rig) spliced(p *Process) string {
	if p.Outdated() {
		return filepath.Join(r.config.From, "spliced")
	}
	return filepath.Join(r.config.Bin, "spliced")
}

// Nodes returns the hub, the phones and the newcomers.
func (r *Rig) Nodes() []*Node { return slices.Concat([]*Node{r.Hub}, r.Phones, r.Newcomers) }

// Close kills every process and closes the proxies.
func (r *Rig) Close() {
	for _, n := range r.Nodes() {
		for _, p := range n.Machines {
			p.Kill()
		}
	}
	r.Chain.Kill()
	r.Network.close()
}
