// Package tier divides the tests into the quick ones, which `go test -short` runs, and the long ones, which CI adds.
package tier

import (
	_ "embed" // for the list
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
)

// long names the tests that take over a few seconds. It has no packages, so that a test can move.
//
//go:embed long.txt
var long string

// A package's tests run one to a core. Without a limit, the simulator's take 19 GB on 8 cores.
const memoryPerCore, mostMemory = 1536 << 20, 20 << 30

// Main is the TestMain of a package that has long tests. It limits the memory, and with -short leaves those tests out.
func Main(m *testing.M) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(int64(runtime.GOMAXPROCS(0))*memoryPerCore, mostMemory))
	}
	flag.Parse()
	if skip := flag.Lookup("test.skip").Value; testing.Short() && skip.String() == "" {
		_ = skip.Set("^(" + strings.Join(strings.Fields(long), "|") + ")$") // A string flag takes any value.
	}
	m.Run()
}
