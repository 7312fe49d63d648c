// Package rig sets up a chain, a hub of three machines and some phones as processes on one Linux
// host, the way the manual says to, with a proxy on every link between them.
package rig

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"harborlane.example/spliced/check/record"
)

const hubMachines = 3

// Config describes a rig.
type Config struct {
	Bin    string // holds spliced and splicelab
	Dir    string // gets the data and the logs
	Phones int
	Exited func(p *Process, status string) // told of a process that ends by itself
}

// Node is a hub or a phone.
type Node struct {
	Name, Token string
	Machines    []*Process
	Addresses   []string // where peers reach it
	listen      string   // a phone's own port for peers
}

// Rig is the processes of one run.
type Rig struct {
	Chain   *Chain
	Hub     *Node
	Phones  []*Node
	Network *Network

	config   Config
	reserved []net.Listener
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

// New makes the nodes' directories and the proxies. It starts no process.
func New(config Config) (*Rig, error) {
	// A loopback address of its own keeps other programs off a killed process's ports.
	pid := os.Getpid()
	host := fmt.Sprintf("127.%d.%d.%d", 64+pid>>16, pid>>8&255, pid&255)
	r := &Rig{config: config, Network: newNetwork(host)}
	err := r.lay()
	for _, listener := range r.reserved {
		listener.Close()
	}
	if err != nil {
		r.Network.close()
		return nil, err
	}
	return r, nil
}

func (r *Rig) lay() error {
	if err := os.MkdirAll(filepath.Join(r.config.Dir, "logs"), 0o700); err != nil {
		return err
	}
	ports, err := r.reserve(1 + 3*hubMachines + 2*r.config.Phones)
	if err != nil {
		return err
	}
	take := func(n int) []string {
		taken := ports[:n]
		ports = ports[n:]
		return taken
	}
	listen := take(1)[0]
	r.Chain = &Chain{r.process("chain", "", listen, "splicelab", "chain", "--listen", listen, "--block-every", BlockEvery.String())}
	if err := r.layHub(take(hubMachines), take(hubMachines), take(hubMachines)); err != nil {
		return err
	}
	for i := range r.config.Phones {
		if err := r.layPhone(fmt.Sprint("phone", i), take(1)[0], take(1)[0]); err != nil {
			return err
		}
	}
	return nil
}

// reserve holds free ports until the proxies have taken theirs.
func (r *Rig) reserve(n int) (addresses []string, err error) {
	for range n {
		listener, err := net.Listen("tcp", r.Network.host+":0")
		if err != nil {
			return nil, err
		}
		r.reserved = append(r.reserved, listener)
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (r *Rig) process(name, dir, api, program string, args ...string) *Process {
	return &Process{
		Name: name, Dir: dir, API: api, exited: r.config.Exited,
		command: append([]string{filepath.Join(r.config.Bin, program)}, args...),
		log:     filepath.Join(r.config.Dir, "logs", name+".log"),
	}
}

// addMachine adds an initialised directory to a node, with a proxy before its port for peers.
func (r *Rig) addMachine(n *Node, name, dir, api, peer string) error {
	p := r.process(name, dir, api, "spliced", "run", "--dir", dir)
	token, err := os.ReadFile(filepath.Join(dir, "token"))
	if err != nil {
		return err
	}
	address, err := r.Network.proxy(Peers, nil, p, peer)
	n.Token, n.Machines, n.Addresses = strings.TrimSpace(string(token)), append(n.Machines, p), append(n.Addresses, address)
	return err
}

func (r *Rig) layHub(api, peer, mesh []string) error {
	dir := filepath.Join(r.config.Dir, record.Hub)
	err := run(filepath.Join(r.config.Bin, "spliced"), "init", "--dir", dir, "--hub", "--shards", "6", "--settle-every", "20s",
		"--machines", strconv.Itoa(hubMachines), "--api", strings.Join(api, ","),
		"--listen", strings.Join(peer, ","), "--mesh", strings.Join(mesh, ","))
	if err != nil {
		return err
	}
	r.Hub = &Node{Name: record.Hub}
	for i := range hubMachines {
		if err := r.addMachine(r.Hub, fmt.Sprint("hub", i), filepath.Join(dir, fmt.Sprint("machine", i)), api[i], peer[i]); err != nil {
			return err
		}
	}
	for _, self := range r.Hub.Machines {
		var machines []map[string]string
		for j, other := range r.Hub.Machines {
			address := mesh[j]
			if other != self {
				if address, err = r.Network.proxy(Mesh, self, other, address); err != nil {
					return err
				}
			}
			machines = append(machines, map[string]string{"mesh": address, "peer": r.Hub.Addresses[j]})
		}
		if err := r.configure(self, machines); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rig) layPhone(name, api, peer string) error {
	phone := &Node{Name: name, listen: peer}
	r.Phones = append(r.Phones, phone)
	return r.initPhone(phone, filepath.Join(r.config.Dir, name), api)
}

func (r *Rig) initPhone(phone *Node, dir, api string, flags ...string) error {
	args := append([]string{"init", "--dir", dir, "--api", api, "--listen", phone.listen}, flags...)
	if err := run(filepath.Join(r.config.Bin, "spliced"), args...); err != nil {
		return err
	}
	if err := r.addMachine(phone, phone.Name, dir, api, phone.listen); err != nil {
		return err
	}
	return r.configure(phone.Machines[0], nil)
}

// Restore kills a phone, and starts in its place a new one that has only its seed.
func (r *Rig) Restore(phone *Node) error {
	lost := phone.Machines[0]
	lost.Kill()
	phone.Machines, phone.Addresses = nil, nil
	if err := r.initPhone(phone, lost.Dir+"-restored", lost.API, "--restore", filepath.Join(lost.Dir, "seed")); err != nil {
		phone.Machines = []*Process{lost}
		return err
	}
	return phone.Machines[0].Start()
}

// configure points a machine's settings at its proxies.
func (r *Rig) configure(p *Process, machines []map[string]string) error {
	chain, err := r.Network.proxy(Blocks, p, r.Chain.Process, r.Chain.API)
	if err != nil {
		return err
	}
	path := filepath.Join(p.Dir, "spliced.toml")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]any
	if err := toml.Unmarshal(text, &settings); err != nil {
		return err
	}
	set := func(table, key string, value any) error {
		t, ok := settings[table].(map[string]any)
		if !ok {
			return fmt.Errorf("%s has no [%s]", path, table)
		}
		t[key] = value
		return nil
	}
	err = set("chain", "url", "http://"+chain)
	if machines != nil {
		// The workload keeps settlements below the market on purpose, and bumps them itself.
		err = errors.Join(err, set("cluster", "machines", machines), set("settlement", "deadline_blocks", 0))
	}
	if err != nil {
		return err
	}
	if text, err = toml.Marshal(settings); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// Nodes returns the hub and then the phones.
func (r *Rig) Nodes() []*Node { return append([]*Node{r.Hub}, r.Phones...) }

// Machines returns the processes of every node.
func (r *Rig) Machines() (all []*Process) {
	for _, n := range r.Nodes() {
		all = append(all, n.Machines...)
	}
	return all
}

// Close kills every process and closes the proxies.
func (r *Rig) Close() {
	for _, p := range append(r.Machines(), r.Chain.Process) {
		p.Kill()
	}
	r.Network.close()
}
