package gctuner

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const meminfo = "MemTotal:       67108864 kB\nMemFree:         1048576 kB\nMemAvailable:   33554432 kB\n"

func files(texts map[string]any) fstest.MapFS {
	root := fstest.MapFS{}
	for name, text := range texts {
		root[name] = &fstest.MapFile{Data: fmt.Appendln(nil, text)}
	}
	return root
}

func TestMemoryIsTheTightestOfTheHostAndItsCgroups(t *testing.T) {
	require.Zero(t, readMemory(files(nil)))
	require.Equal(t, memory{64 * gib, 28 * gib}, readMemory(files(map[string]any{
		"proc/meminfo": meminfo, "proc/self/cgroup": "0::/a", "sys/fs/cgroup/a/memory.max": "max",
	})))
	require.Equal(t, memory{4 * gib, -gib / 2}, readMemory(files(map[string]any{
		"proc/meminfo": meminfo, "proc/self/cgroup": "0::/hub.slice/a",
		"sys/fs/cgroup/hub.slice/a/memory.high": int64(4 * gib), "sys/fs/cgroup/hub.slice/a/memory.current": gib,
		"sys/fs/cgroup/hub.slice/memory.max": int64(8 * gib), "sys/fs/cgroup/hub.slice/memory.current": int64(7 * gib),
		"sys/fs/cgroup/hub.slice/memory.stat": fmt.Sprint("active_file 7\ninactive_file ", gib/2),
	})), "its neighbours have filled the slice")
	require.Equal(t, memory{4 * gib, 2 * gib}, readMemory(files(map[string]any{
		"proc/meminfo": meminfo, "proc/self/cgroup": "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n0::/",
		"sys/fs/cgroup/memory/memory.limit_in_bytes": int64(4 * gib), "sys/fs/cgroup/memory/memory.usage_in_bytes": int64(2 * gib),
		"sys/fs/cgroup/memory/memory.stat": fmt.Sprint("inactive_file 7\ntotal_inactive_file ", gib),
	})), "a container of the first version")
}

func TestThisMachinesMemoryIsMeasured(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	m := readMemory(os.DirFS("/"))
	require.Positive(t, m.limit)
	require.Less(t, m.spare, m.limit)
}

func FuzzMemory(f *testing.F) {
	f.Add(meminfo, "0::/a/../../b\n4:memory:", "1000")
	f.Fuzz(func(t *testing.T, info, groups, limit string) {
		root := files(map[string]any{"proc/meminfo": info, "proc/self/cgroup": groups})
		unbounded := readMemory(root)
		root["sys/fs/cgroup/memory.max"] = &fstest.MapFile{Data: []byte(limit)}
		require.LessOrEqual(t, readMemory(root).limit, unbounded.limit)
	})
}
