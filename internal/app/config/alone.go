package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// BecomeCluster makes a hub of one machine the first of several. The others get a folder each in another directory, and apis has
// their addresses. This directory's settings are extended last, and take effect at its next start.
func (d Dir) BecomeCluster(machines []Machine, others Dir, apis, tlsHosts []string, secrets Secrets) (dirs []Dir, err error) {
	path, err := filepath.EvalSymlinks(d.Path(configFile))
	if err != nil {
		return nil, err
	}
	before, readErr := os.ReadFile(path)
	section, err := (&Config{Cluster: Cluster{BeganAlone: true, Founders: len(machines), Machines: machines}}).render("cluster")
	if err := errors.Join(readErr, err); err != nil {
		return nil, err
	}
	before, err = plainText(before)
	if err != nil {
		return nil, err
	}
	after := slices.Concat(before, section, []byte("\n"))
	first, err := Parse(after)
	if err != nil {
		return nil, fmt.Errorf("cannot add a [cluster] section to %s: %w", path, err)
	}
	var configs []*Config
	for i, api := range apis {
		c, err := first.Joining(Cluster{Self: i + 1, Founders: len(machines), Machines: machines}, api)
		if err != nil {
			return nil, err
		}
		configs, dirs = append(configs, c), append(dirs, Dir(others.Path(fmt.Sprint(machinePrefix, i+1))))
	}
	err = others.make(func() error {
		for i, c := range configs {
			if err := dirs[i].join(c, secrets, tlsHosts); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return dirs, replaceFile(path, after)
}
