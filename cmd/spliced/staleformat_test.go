package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/format"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAClusterThatIsRestoredFromBeforeItsUpgradeFinalizesAtOnce(t *testing.T) {
	withReleases(t, []string{lastRelease}, func(t *testing.T, old release) {
		w := clitest.NewWorld(t)
		w.Release = old.program
		machines := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
		upgrade := func(meanwhile func(data string), on ...*clitest.Machine) {
			for _, m := range on {
				m.Stop(syscall.SIGTERM)
			}
			for _, m := range on {
				m.Program = ""
				meanwhile(filepath.Join(m.Dir, "data"))
			}
			clitest.Start(on...)
		}
		restore := func(data string) {
			require.NoError(t, os.RemoveAll(data))
			require.NoError(t, os.CopyFS(data, os.DirFS(data+".copy")))
		}
		cluster := func() *pb.GetClusterResponse {
			return clitest.Answer[pb.GetClusterResponse](machines[0], "cluster", "status", "--wait", "--timeout", "3m")
		}
		clitest.Start(machines...)
		machines[0].Text("address")
		upgrade(func(data string) { require.NoError(t, os.CopyFS(data+".copy", os.DirFS(data))) }, machines...)
		machines[0].Text("address")
		cluster()

		upgrade(restore, machines[1])
		require.EqualValues(t, old.format, cluster().Format, "one stale disk only catches up")

		machines[0].Text("cluster", "finalize")
		machines[0].Text("address")
		upgrade(restore, machines...)
		require.True(t, recoveryOf(machines[0]).Needed)
		require.EqualValues(t, format.Newest, cluster().Format)
		w.Until("the rows are rewritten", func() bool { return cluster().Upgrade == "" })
		machines[0].Text("recover")
	})
}
