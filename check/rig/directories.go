package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"harborlane.example/spliced/check/record"
)

func (r *Rig) initAll() error {
	var api, peer, mesh []string
	founders := r.Hub.Machines[:r.Founders()]
	for _, p := range founders {
		api, peer, mesh = append(api, p.listen), append(peer, p.peer), append(mesh, p.mesh)
	}
	args := []string{
		"init", "--dir", filepath.Join(r.config.Dir, record.Hub), "--hub", "--sell-liquidity", "--shards", "6", "--settle-every", "20s",
		"--machines", strconv.Itoa(len(founders)), "--api", strings.Join(api, ","), "--listen", strings.Join(peer, ","), "--mesh", strings.Join(mesh, ","),
	}
	if r.config.Zones { // which configure writes, with the machines' addresses
		args = append(args, "--replicas", strconv.Itoa(len(founders)))
	}
	for _, host := range r.config.Hosts {
		args = append(args, "--tls-host", host)
	}
	err := run(r.spliced(founders[0]), args...)
	for _, p := range founders {
		if err == nil {
			err = r.configure(p)
		}
	}
	for _, phone := range r.Nodes()[1:] {
		if err == nil {
			err = r.initPhone(phone.Machines[0])
		}
	}
	return err
}

func (r *Rig) initPhone(p *Process, flags ...string) error {
	if err := run(r.spliced(p), append([]string{"init", "--dir", p.Dir, "--api", p.listen, "--listen", p.peer}, flags...)...); err != nil {
		return err
	}
	return r.configure(p)
}

// Admin is the scope of the token that may do everything.
const Admin = "admin"

func (r *Rig) readCredentials(n *Node) error {
	if p := n.Machines[0]; p.hasTLS() {
		certificate, err := os.ReadFile(filepath.Join(p.Dir, "tls.cert"))
		if err != nil {
			return err
		}
		r.Trusted.AppendCertsFromPEM(certificate)
	}
	n.Tokens = map[string]string{}
	for _, scope := range []string{Admin, "invoice", "read-only", "channels"} {
		token, err := exec.Command(r.spliced(n.Machines[0]), "token", scope, "--dir", n.Machines[0].Dir).Output()
		if err != nil {
			return fmt.Errorf("the %s token of %s: %w", scope, n.Name, err)
		}
		n.Tokens[scope] = strings.TrimSpace(string(token))
	}
	n.Tokens[record.WrongToken] = n.Tokens[Admin] + "0"
	return nil
}

// Restore kills a phone, and starts in its place a new one that has only its seed.
func (r *Rig) Restore(phone *Node) error {
	p := phone.Machines[0]
	p.Kill()
	lost := p.Dir + "-lost"
	if err := os.Rename(p.Dir, lost); err != nil {
		return err
	}
	if err := r.initPhone(p, "--restore", filepath.Join(lost, "seed")); err != nil {
		return err
	}
	return errors.Join(r.readCredentials(phone), p.Start())
}

// Add has the hub list a stopped machine, by asking another, and gives it a new directory.
func (r *Rig) Add(machine, asked int) error {
	p := r.Hub.Machines[machine]
	if p.Elsewhere {
		return nil
	}
	if err := os.RemoveAll(p.Dir); err != nil {
		return err
	}
	err := run(r.spliced(p), "cluster", "add", p.Dir, "--mesh", p.door, "--listen", r.Hub.Addresses[machine],
		"--dir", r.Hub.Machines[0].Dir, "--url", r.Hub.Machines[asked].URL)
	if err != nil {
		return err
	}
	return r.configure(p)
}

// configure points a machine's settings at its proxies.
func (r *Rig) configure(p *Process) error {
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
	err = errors.Join(set("chain", "url", "http://"+p.chain), set("peer", "listen", p.peer), set("api", "listen", p.listen))
	if chain, ok := settings["chain"].(map[string]any); ok && p.Light() {
		for _, key := range []string{"url", "user", "password"} {
			delete(chain, key)
		}
		chain["electrum"] = []string{"tcp://" + p.electrum}
	}
	if p.machines != nil {
		err = errors.Join(err, set("cluster", "machines", p.machines))
	}
	if p.machines != nil && p.hasTLS() { // one certificate for all, since an added machine has none
		err = errors.Join(err, set("api", "tls_cert", "../machine0/tls.cert"), set("api", "tls_key", "../machine0/tls.key"))
	}
	if p.machines != nil && !r.config.AutoBump {
		err = errors.Join(err, set("settlement", "deadline_blocks", 0))
	}
	if err != nil {
		return err
	}
	if text, err = toml.Marshal(settings); err != nil {
		return err
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	return p.flush(path)
}

// Backup copies the data directory as a crash at this moment would leave it, under a name.
func (p *Process) Backup(name string) error {
	if p.Elsewhere {
		return nil
	}
	p.Freeze()
	defer p.Thaw()
	return p.copyDisk("data", "backup-"+name)
}

// ReplaceDisk gives a stopped program a backup as its data directory, or with "" an empty one.
func (p *Process) ReplaceDisk(backup string) error {
	if p.Elsewhere {
		return nil
	}
	if backup != "" {
		backup = "backup-" + backup
	}
	return p.copyDisk(backup, "data")
}

// copyDisk replaces one folder with a copy of another, or of nothing. A power cut leaves no half of a copy.
func (p *Process) copyDisk(from, to string) error {
	fresh, stale, to := filepath.Join(p.Dir, "fresh"), filepath.Join(p.Dir, "stale"), filepath.Join(p.Dir, to)
	err := errors.Join(os.RemoveAll(fresh), os.RemoveAll(stale), os.Mkdir(fresh, 0o700), os.MkdirAll(to, 0o700))
	if err == nil && from != "" {
		err = os.CopyFS(fresh, os.DirFS(filepath.Join(p.Dir, from)))
	}
	if err == nil {
		err = p.flush(fresh)
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(to, stale), os.Rename(fresh, to), os.RemoveAll(stale))
}

// flush makes what the rig wrote outlast a power cut, which only a run on several hosts can have.
func (p *Process) flush(root string) error {
	if p.ip == "" {
		return nil
	}
	return filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}
