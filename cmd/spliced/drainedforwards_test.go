package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// handOver is a hub whose three machines have been drained, and cannot lend their forwards until reveal.
type handOver struct {
	*village
	old, heirs []*clitest.Machine
	paid       []string
	reveal     func()
}

func beginHandOver(t *testing.T, oldProgram string) *handOver {
	w, addrs := clitest.NewWorld(t), clitest.FreeAddrs(3)
	w.Release = oldProgram
	old := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", addrs)
	w.Release = ""
	h := &handOver{village: &village{World: w, hub: old[0], alice: w.InitNode("alice", 1)[0], bob: w.InitNode("bob", 1)[0], addr: addrs}, old: old}
	old[1].Launch()
	old[2].Launch()
	h.open()
	h.paid = []string{h.payBob(), h.payBob()} // The copy of a group brings only its last batch.
	for _, m := range old {
		h.completeForwards(m)
	}
	var files []string
	w.Until("each has written its forwards", func() bool {
		files, _ = filepath.Glob(filepath.Join(filepath.Dir(h.hub.Dir), "*", "forwards", "*.log1"))
		return len(files) >= len(old)
	})
	rename := func(from, to string) {
		for _, file := range files {
			require.NoError(t, os.Rename(file+from, file+to))
		}
	}
	rename("", ".hidden")
	h.reveal = func() { rename(".hidden", "") }
	for i := range old {
		at := strings.Split(clitest.FreeAddrs(3), ",")
		heir := w.Machine(filepath.Join(w.Root, fmt.Sprint("heir", i)), h.hub.ID)
		h.hub.Text("cluster", "add", heir.Dir, "--mesh", at[0], "--listen", at[1], "--api", at[2])
		heir.Launch()
		h.heirs = append(h.heirs, heir)
	}
	for i := range old {
		w.Until("the drain is accepted", func() bool { return h.hub.Try("cluster", "drain", fmt.Sprint(i)).Status == 0 })
	}
	h.awaitsForwards(h.heirs[0])
	return h
}

func (h *handOver) awaitsForwards(m *clitest.Machine) {
	h.Until("only a drained machine's forwards are awaited", func() bool {
		return strings.Contains(m.Try("cluster", "status").Stdout, "is drained, and its history of forwards has yet to be copied")
	})
}

func TestNeitherSilenceNorARestartEndsTheWaitForADrainedMachinesForwards(t *testing.T) {
	t.Parallel()
	h := beginHandOver(t, "")
	asker := h.heirs[0]
	h.Until("it has stored that it waits for all three", func() bool {
		return strings.Count(asker.Read("data/records/MACHINES"), `"hand_over":1`) == len(h.old)
	})
	for _, m := range h.old {
		m.Kill()
	}
	asker.Stop(syscall.SIGTERM)
	clitest.Start(asker)
	h.awaitsForwards(asker)
	for i := range h.old {
		h.heirs[1].Text("cluster", "drain", fmt.Sprint(i), "--abandon-forwards")
	}
	asker.Text("cluster", "status", "--wait", "--timeout", "3m")
	require.NotEmpty(t, clitest.Answer[pb.ListForwardsResponse](asker, "forwards").Gaps)
}

func TestFinalizingStopsNoMachineWhoseForwardsOthersLack(t *testing.T) {
	withReleases(t, []string{lastRelease}, func(t *testing.T, old release) {
		h := beginHandOver(t, old.program)
		heir := h.heirs[0]
		h.Until("finalizing is refused for the forwards", func() bool {
			r := heir.Try("cluster", "finalize")
			require.NotZero(t, r.Status)
			return strings.Contains(r.Stderr, "history of forwards has yet to be copied")
		})
		h.reveal()
		h.Until("finalizing is allowed", func() bool { return heir.Try("cluster", "finalize").Status == 0 })
		require.ElementsMatch(t, h.paid, forwardedHashes(h.completeForwards(heir, "--status", "settled")))
	})
}
