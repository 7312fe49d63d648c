package proc

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"time"
)

// Any child answers these, which take the path of a file to write.
const (
	// StartProfile begins a CPU profile.
	StartProfile Method[string, None] = "start profile"
	// EndProfile finishes it, and writes a profile of the heap.
	EndProfile Method[string, None] = "end profile"
	// Trace writes an execution trace of the next TraceLength.
	Trace Method[string, None] = "trace"
)

// TraceLength covers a failover. A busy process writes about 10 MB of trace a second.
const TraceLength = 5 * time.Second

const lastPayments = 2 * time.Second

func handleProfiles(s *Server) {
	StartProfile.Handle(s, func(_ context.Context, path string) (None, error) {
		file, err := os.Create(path)
		if err != nil {
			return None{}, err
		}
		return None{}, pprof.StartCPUProfile(file)
	})
	Trace.Handle(s, func(_ context.Context, path string) (None, error) {
		file, err := os.Create(path)
		if err != nil {
			return None{}, err
		}
		if err = trace.Start(file); err == nil {
			time.Sleep(TraceLength)
			trace.Stop()
		}
		return None{}, errors.Join(err, file.Close())
	})
	EndProfile.Handle(s, func(_ context.Context, path string) (None, error) {
		pprof.StopCPUProfile()
		file, err := os.Create(path)
		if err != nil {
			return None{}, err
		}
		// The profile shows the heap as of the last collection. One that began at once would delay the last payments.
		time.Sleep(lastPayments)
		runtime.GC()
		return None{}, errors.Join(pprof.WriteHeapProfile(file), file.Close())
	})
}
