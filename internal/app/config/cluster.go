package config

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// MinMachines is the fewest replicas that a group has, and MaxReplicas the most.
	MinMachines, MaxReplicas = core.MinReplicas, core.MaxReplicas
	// MaxMachines is the most machines that a node begins with.
	MaxMachines = 64
)

// Cluster lists the machines that a node had when this one joined it. It is empty for a node of one.
type Cluster struct {
	Self int `toml:"self"`
	// Founders is how many of the machines the node began with. Zero means all.
	Founders int `toml:"founders"`
	// BeganAlone says that machine 0 ran as a hub by itself before it became one of the founders.
	BeganAlone bool `toml:"began_alone"`
	// Replicas is how many each group should have, until the operator changes that. Zero means MinMachines.
	Replicas int       `toml:"replicas"`
	Machines []Machine `toml:"machines"`
}

// Machine is where one machine is reached: by the others, and by Lightning peers. It is empty for
// one whose address a later machine has taken.
type Machine struct {
	Mesh string `toml:"mesh"`
	Peer string `toml:"peer"`
	// Zone holds until the operator changes it.
	Zone string `toml:"zone"`
}

// Check takes the names that the caller knows the two addresses by.
func (m Machine) Check(meshName, peerName string) error {
	for _, f := range []struct{ name, addr string }{{meshName, m.Mesh}, {peerName, m.Peer}} {
		if checkReachable(f.name, f.addr) != nil {
			return op.BadField(f.name, "must be HOST:PORT, with a host that others can dial")
		}
	}
	if m.Mesh == m.Peer {
		return op.BadField(peerName, "is the same as %s", meshName)
	}
	return nil
}

func (c Cluster) founders() int { return cmp.Or(c.Founders, len(c.Machines), 1) }

// foundersKey is the setting that founders goes by.
func (c Cluster) foundersKey() string {
	if c.Founders != 0 {
		return "cluster.founders"
	}
	return "cluster.machines"
}

// Joining returns the settings for another machine of the same node.
func (c Config) Joining(cluster Cluster, api string) (*Config, error) {
	c.Cluster, c.API, c.Peer.Listen = cluster, c.API.at(api), cluster.Machines[cluster.Self].Peer
	c.Cluster.Machines = slices.Clone(cluster.Machines)
	for i, m := range cluster.Machines {
		if slices.ContainsFunc(cluster.Machines[i+1:], func(later Machine) bool {
			return later.Mesh == m.Mesh || later.Mesh == m.Peer || later.Peer == m.Mesh || later.Peer == m.Peer
		}) {
			c.Cluster.Machines[i] = Machine{}
		}
	}
	return &c, c.Check()
}

// PeerAddrs returns where peers reach each machine.
func (c *Config) PeerAddrs() []string {
	if len(c.Cluster.Machines) == 0 && c.Peer.Listen != "" {
		return []string{c.Peer.Listen}
	}
	var addrs []string
	for _, m := range c.Cluster.Machines {
		addrs = append(addrs, m.Peer)
	}
	return addrs
}

func (c *Config) meshAddrs() []string {
	var addrs []string
	for _, m := range c.Cluster.Machines {
		addrs = append(addrs, m.Mesh)
	}
	return addrs
}

func (c *Config) zones() []string {
	var zones []string
	for _, m := range c.Cluster.Machines {
		zones = append(zones, m.Zone)
	}
	return zones
}

func (c *Config) checkCluster() error {
	machines, most := c.Cluster.Machines, MaxMachines
	if len(machines) == 0 {
		return cmp.Or(
			expect(c.Cluster.Self == 0, "cluster.self", "is set, but cluster.machines is empty"),
			expect(c.Cluster.Founders == 0, "cluster.founders", "is set, but cluster.machines is empty"),
			expect(!c.Cluster.BeganAlone, "cluster.began_alone", "is set, but cluster.machines is empty"),
			expect(c.Cluster.Replicas == 0, "cluster.replicas", "is set, but cluster.machines is empty"),
		)
	}
	if c.Cluster.Founders != 0 {
		most = replica.MaxMachines
	}
	err := cmp.Or(
		expect(len(machines) >= MinMachines && len(machines) <= most, "cluster.machines",
			"lists %d, but a cluster has %d to %d", len(machines), MinMachines, most),
		within("cluster.founders", c.Cluster.founders(), MinMachines, min(len(machines), MaxMachines)),
		within("cluster.replicas", cmp.Or(c.Cluster.Replicas, MinMachines), MinMachines, min(len(machines), MaxReplicas)),
		within("cluster.self", c.Cluster.Self, 0, len(machines)-1),
		expect(c.Peer.Listen != "", "peer.listen", "is required in a cluster"),
	)
	keyOf := map[string]string{}
	unique := func(key, addr string) error {
		earlier := keyOf[addr]
		keyOf[addr] = key
		return cmp.Or(checkReachable(key, addr), expect(earlier == "", key, "is the same as %s", earlier))
	}
	for i, m := range machines {
		if m == (Machine{}) && c.Cluster.Founders != 0 && i != c.Cluster.Self {
			continue
		}
		at := fmt.Sprintf("cluster.machines[%d].", i)
		err = cmp.Or(err, unique(at+"mesh", m.Mesh), unique(at+"peer", m.Peer), replica.CheckZone(at+"zone", m.Zone))
	}
	return err
}
