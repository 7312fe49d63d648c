package interop

import (
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"syscall"

	"github.com/stretchr/testify/require"
)

var profiles = flag.String("profiles", "", "a folder for TestCompare's CPU profiles of our hub's machines and of one phone")

func profilePath(pid int) string {
	return filepath.Join(os.TempDir(), fmt.Sprint("spliced-", pid, ".pprof"))
}

// profileOnSignal runs in a node's process. One signal begins a profile and the next ends it.
func profileOnSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	for range signals {
		path := profilePath(os.Getpid())
		file, err := os.Create(path + ".part")
		if err != nil || pprof.StartCPUProfile(file) != nil {
			return // The test waits for the file, and says so.
		}
		<-signals
		pprof.StopCPUProfile()
		_, _ = file.Close(), os.Rename(file.Name(), path)
	}
}

// profile begins the profiles of one load, if -profiles asks for them.
func (m *market) profile(load string) (end func()) {
	if *profiles == "" {
		return func() {}
	}
	watched := slices.Concat(m.phones[:1], m.machines)
	signalAll := func() {
		for _, node := range watched {
			require.NoError(m, syscall.Kill(node.PID(), syscall.SIGUSR1))
		}
	}
	signalAll()
	return func() {
		signalAll()
		for _, node := range watched {
			to := filepath.Join(*profiles, load+"-"+filepath.Base(node.Dir)+".pprof")
			m.Until(to+" is written", func() bool { return os.Rename(profilePath(node.PID()), to) == nil })
		}
	}
}
