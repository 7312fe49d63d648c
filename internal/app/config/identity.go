package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/store"
)

const identityVersion = 1

// identity is what a data directory's records depend on. With another seed they would be signed
// wrongly, and with another count of shards looked for in the wrong place.
type identity struct {
	Version  int    `toml:"version" comment:"Whose data this is. Editing it can lose money."`
	NodeID   string `toml:"node_id"`
	Network  string `toml:"network"`
	Role     Role   `toml:"role"`
	Shards   int    `toml:"shards"`
	Machine  int    `toml:"machine"`
	Machines int    `toml:"machines"`
}

func identityOf(c *Config, seed keys.Root) identity {
	return identity{
		Version: identityVersion, NodeID: seed.Ring(c.Consensus()).NodeID().String(), Network: c.Consensus().ID(), Role: c.Role,
		Shards: c.Shards, Machine: c.Cluster.Self, Machines: c.Cluster.founders(),
	}
}

func (d Dir) identityPath() string { return filepath.Join(d.Data(), "identity.toml") }

func (d Dir) writeIdentity(id identity) error {
	text, err := toml.Marshal(id)
	if err != nil {
		return err
	}
	return writeFile(d.identityPath(), text)
}

// Claim refuses a data directory that was made for another seed or other fixed settings. It takes
// over an empty one only in a cluster, where the other machines can refill it. Settings that do not count the founders get the directory's count.
func (d Dir) Claim(c *Config, seed keys.Root) error {
	if err := keys.CheckRoot(seed, c.Consensus()); err != nil {
		return err
	}
	want := identityOf(c, seed)
	labelled, err := store.Labelled(vfs.Default, d.records())
	if err != nil {
		return err
	}
	if want.Machines == 1 && !labelled && !store.HoldsRecords(vfs.Default, d.records()) {
		return fmt.Errorf("%s holds no records: this node's data is gone or its disk is not mounted, and it will not start afresh; if it is gone, see spliced init --restore", d.Data())
	}
	text, err := os.ReadFile(d.identityPath())
	if errors.Is(err, fs.ErrNotExist) && want.Machines > 1 {
		return d.claimEmpty(want)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return d.lostIdentity(want, errors.New("is missing"))
	} else if err != nil {
		return err
	}
	var have identity
	if err := decodeTOML(text, &have); err != nil {
		return d.lostIdentity(want, fmt.Errorf("is unreadable (%w)", err))
	}
	if have.Version == 0 || have.Version == identityVersion && have.Machines == 0 {
		return d.lostIdentity(want, errors.New("is cut short"))
	}
	if have.Version != identityVersion {
		return fmt.Errorf("%s has version %d, but this program reads version %d", d.identityPath(), have.Version, identityVersion)
	}
	if c.Cluster.BeganAlone && have.Machines == 1 { // The records' own label keeps them from running alone again.
		have.Machines = want.Machines
	}
	if c.Cluster.Founders == 0 && have.Machines >= MinMachines && have.Machines < want.Machines { // The rest of the list were added later.
		c.Cluster.Founders, want.Machines = have.Machines, have.Machines
	}
	for _, f := range []struct {
		name       string
		have, want any
	}{
		{"network", have.Network, want.Network},
		{"seed", "node " + have.NodeID, "node " + want.NodeID},
		{"role", have.Role, want.Role},
		{"shards", have.Shards, want.Shards},
		{c.Cluster.foundersKey(), have.Machines, want.Machines},
		{"cluster.self", have.Machine, want.Machine},
	} {
		if f.have != f.want {
			return fmt.Errorf("wrong %s: %s was made for %v, not %v", f.name, d.Data(), f.have, f.want)
		}
	}
	return d.checkRestoreHeight(c)
}

func (d Dir) lostIdentity(want identity, how error) error {
	remedy := "put it back, or copy the one that spliced init --restore makes in another directory from the same seed and settings"
	if want.Machines > 1 {
		remedy = fmt.Sprintf("empty %s to refill it from the other machines", d.Data())
	}
	return fmt.Errorf("%s %w, so nothing says whose data this is; %s", d.identityPath(), how, remedy)
}

func (d Dir) claimEmpty(id identity) error {
	if err := store.MakeDurably(vfs.Default, d.Data()); err != nil {
		return err
	}
	entries, err := os.ReadDir(d.Data())
	if err != nil {
		return err
	}
	for _, e := range entries {
		// A fresh file system comes with lost+found, and a crash just here leaves a dot file.
		if e.Name() != lostAndFound && e.Name()[0] != '.' {
			return d.lostIdentity(id, errors.New("is missing"))
		}
	}
	return d.writeIdentity(id)
}
