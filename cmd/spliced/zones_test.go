package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestInitRefusesALayoutThatCannotBeMet(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m := w.Machine(filepath.Join(w.Root, "hub"), "")
	for flags, cause := range map[string]string{
		"--replicas 3":                               "no more than --machines",
		"--machines 8 --replicas 7":                  "from 3 to 6",
		"--zone a":                                   "only for several",
		"--machines 3 --zone a,b":                    "2 zones for 3 machines",
		"--machines 3 --zone a,,b":                   "empty for machine 1",
		"--machines 3 --zone a,b,c/d":                "letters, digits",
		"--machines 4 --zone a,a,b,b":                "majority of a group's 3 replicas",
		"--machines 5 --replicas 5 --zone a,a,a,b,c": "majority of a group's 5 replicas",
	} {
		refuses(m, cause, strings.Fields("init --hub "+flags)...)
		require.NoDirExists(t, m.Dir)
	}
}

func TestARunningHubIsGivenZonesAndOutlivesOne(t *testing.T) {
	t.Parallel()
	c := &changing{life: &life{World: clitest.NewWorld(t), shards: 5, fixedShards: true}}
	c.start()
	c.open()
	c.checkBooks()
	c.machines = append(c.machines, c.hub...)
	c.whilePaying(func() {
		for _, args := range [][]string{{"a", "0"}, {"b", "1"}, {"c", "2"}} {
			c.hub[0].Text(append([]string{"cluster", "zone"}, args...)...)
			addrs := strings.Split(clitest.FreeAddrs(3), ",")
			m := c.Machine(filepath.Join(c.Root, args[0]), c.hub[0].ID)
			add := []string{"cluster", "add", m.Dir, "--mesh", addrs[0], "--listen", addrs[1], "--api", addrs[2]}
			require.Equal(c, "zone", c.hub[0].Refusal(add...).Field)
			c.hub[0].Text(append(add, "--zone", args[0])...)
			m.Launch()
			c.machines = append(c.machines, m)
		}
		require.Equal(c, "not_found", c.hub[0].Refusal("cluster", "zone", "a", "6").Code)
		require.Equal(c, "replicas", c.hub[0].Refusal("cluster", "replicas", "7").Field)
		c.hub[1].Text("cluster", "replicas", "6")
		require.Equal(c, []int32{6, 6, 6, 6, 6, 6}, c.settled(c.hub[1]))
	})

	c.use(1, 2, 4, 5)
	c.whilePaying(func() {
		for _, m := range []*clitest.Machine{c.machines[0], c.machines[3]} {
			m.Kill()
			require.NoError(c, os.RemoveAll(filepath.Join(m.Dir, "data")))
		}
		c.machines[4].Kill()
		clitest.Start(c.machines[4])
	})
	c.checkBooks()

	c.whilePaying(func() {
		clitest.Start(c.machines[0], c.machines[3])
		require.Equal(c, []int32{6, 6, 6, 6, 6, 6}, c.settled(c.machines[0]))
	})
	c.checkBooks()
	require.Equal(c, "a", clitest.Answer[pb.GetClusterResponse](c.machines[0], "cluster", "status").Machines[0].Zone)
}
