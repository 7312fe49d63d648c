package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// smallDisk is a file system of its own for a machine's data. It is filled by shrinking it, which takes no memory.
type smallDisk struct {
	*clitest.Machine
	path string
}

const roomy = "size=4g"

func mountData(m *clitest.Machine) smallDisk {
	d := smallDisk{m, filepath.Join(m.Dir, "data")}
	aside := d.path + ".aside"
	require.NoError(m, os.CopyFS(aside, os.DirFS(d.path)))
	if err := syscall.Mount("tmpfs", d.path, "tmpfs", 0, roomy+",mode=700"); err != nil {
		m.Skip("it needs to mount a tmpfs: ", err)
	}
	m.Cleanup(func() { require.NoError(m, syscall.Unmount(d.path, syscall.MNT_DETACH)) })
	require.NoError(m, os.CopyFS(d.path, os.DirFS(aside)))
	return d
}

// fill tries again if the machine has written meanwhile.
func (d smallDisk) fill() {
	d.Until("the disk is full", func() bool {
		var usage syscall.Statfs_t
		require.NoError(d, syscall.Statfs(d.path, &usage))
		return syscall.Mount("", d.path, "", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", usage.Blocks-usage.Bfree)) == nil
	})
}

func (d smallDisk) free() {
	require.NoError(d, syscall.Mount("", d.path, "", syscall.MS_REMOUNT, roomy))
}

func TestAHubWhoseDisksAllFillWatchesTheChainAndResumes(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			t.Parallel()
			w := clitest.NewWorld(t)
			hub := w.InitNode("hub", machines, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(machines))
			var disks []smallDisk
			for _, m := range hub {
				disks = append(disks, mountData(m))
			}
			crashAndFill := func() {
				for _, d := range disks {
					d.Kill()
					d.fill()
				}
			}
			bob := w.InitNode("bob", 1)[0]
			clitest.Start(append(hub, bob)...)
			cheat := clitest.NewCheat(hub[0])
			bob.Text("connect", hub[0].ID+"@"+clitest.Answer[pb.GetInfoResponse](hub[0], "info").Addresses[0])
			opened := clitest.Answer[pb.OpenChannelsResponse](hub[0], "open", bob.ID, "500000sat")
			w.Broadcast(opened.Txid)
			w.Mine(3, hub[0], bob)
			bobIsBack := func() bool { return clitest.AtRest(hub[0].Channel(opened.Channels[0])) }
			w.Until("bob's channel is open", bobIsBack)
			hub[0].Text("cluster", "status", "--wait")
			require.Positive(t, metric(hub[0], "spliced_disk_ballast_bytes"))

			// The ballast lets all start, and read the chain.
			crashAndFill()
			clitest.Start(hub...)
			w.Mine(3, hub...)
			require.Zero(t, metric(hub[0], "spliced_disk_ballast_bytes"))
			w.Until("bob is back", bobIsBack)
			require.Contains(t, hub[0].Refusal("keysend", bob.ID, "1000sat").Message, "disk")

			// With that gone too no machine starts, but each try punishes.
			crashAndFill()
			balance := cheat.Publish()
			failed := hub[0].Try("run")
			require.Equal(t, 1, failed.Status)
			require.Regexp(t, "(?s)punishing a revoked commitment.*no space left", failed.Stderr)
			w.MinePenalty(balance)

			for _, d := range disks {
				d.free()
			}
			clitest.Start(hub...)
			w.Until("bob is back", bobIsBack)
			require.Zero(t, hub[0].Insist("keysend", bob.ID, "1000sat", "--key", "after", "--json").Status)
			require.Contains(t, hub[0].Channel(cheat.ChannelID).CloseReason, "revoked")
			require.Positive(t, metric(hub[0], "spliced_disk_ballast_bytes"))

			// A machine that runs on its ballast needs no restart either.
			crashAndFill()
			clitest.Start(hub...)
			for _, d := range disks {
				d.free()
			}
			for _, m := range hub { // Any of them may lead the payment's shards.
				w.Until("there is room", func() bool {
					return bobIsBack() && metric(m, "spliced_short_of_disk") == 0 && metric(m, "spliced_disk_ballast_bytes") > 0
				})
			}
			require.Zero(t, hub[0].Insist("keysend", bob.ID, "1000sat", "--key", "again", "--json").Status)
			w.Until("bob has both payments", func() bool { return balanceOf(bob).Channels.LocalMsat == 2_000_000 })
		})
	}
}
