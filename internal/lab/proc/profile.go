package proc

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
)

// Any child answers these, which take the path of a file to write.
const (
	// StartProfile begins a CPU profile.
	StartProfile Method[string, None] = "start profile"
	// EndProfile finishes it, and writes a profile of the heap.
	EndProfile Method[string, None] = "end profile"
)

func handleProfiles(s *Server) {
	StartProfile.Handle(s, func(_ context.Context, path string) (None, error) {
		file, err := os.Create(path)
		if err != nil {
			return None{}, err
		}
		return None{}, pprof.StartCPUProfile(file)
	})
	EndProfile.Handle(s, func(_ context.Context, path string) (None, error) {
		pprof.StopCPUProfile()
		file, err := os.Create(path)
		if err != nil {
			return None{}, err
		}
		// The profile shows the heap as of the last collection.
		runtime.GC()
		return None{}, errors.Join(pprof.WriteHeapProfile(file), file.Close())
	})
}
