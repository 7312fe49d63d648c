package gctuner

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// mostReserved bounds the reserve on a large host.
const mostReserved = 4 << 30

// memory is what the host and the process's cgroups allow, in bytes. It is zero if the system does not say.
type memory struct {
	// limit is the lowest of theirs.
	limit int64
	// spare is the least that any of them has left, after all its processes and a reserve. It may be negative.
	spare int64
}

// within adds a bound, of which so much is still available.
func (m memory) within(limit, available int64) memory {
	spare := available - min(limit/4, mostReserved)
	if m.limit == 0 {
		return memory{limit, spare}
	}
	return memory{min(m.limit, limit), min(m.spare, spare)}
}

// budget is what a heap that holds so much may grow to. Others may have seen the same spare memory, so it counts on
// half, and on the rest only as later measurements still find it.
func (m memory) budget(held int64) int64 { return min(held+min(m.spare, m.spare/2), m.limit/4*3) }

func (m memory) crowded() bool { return m.spare < 0 }

// controller names the files of one version of Linux's memory controller.
type controller struct {
	// name is in its line of /proc/self/cgroup.
	name, mount string
	limits      []string
	usage       string
	// idleCache is the entry of memory.stat that the kernel frees first.
	idleCache string
}

var controllers = []controller{
	{"", "sys/fs/cgroup", []string{"memory.max", "memory.high"}, "memory.current", "inactive_file"},
	{"memory", "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, "memory.usage_in_bytes", "total_inactive_file"},
}

// Spare is the memory that this process could take, in bytes, and leave the host and its cgroups their reserve.
func Spare() int64 { return max(0, measureMemory().spare) }

func measureMemory() memory { return readMemory(os.DirFS("/")) }

// readMemory takes the root of the file system.
func readMemory(root fs.FS) memory {
	info := read(root, "proc/meminfo")
	total, groups := entry(info, "MemTotal:")<<10, read(root, "proc/self/cgroup")
	if total == 0 {
		return memory{}
	}
	m := memory{}.within(total, entry(info, "MemAvailable:")<<10)
	for line := range strings.Lines(groups) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		names, group, _ := strings.Cut(line, ":")
		for _, c := range controllers {
			if slices.Contains(strings.Split(names, ","), c.name) {
				m = c.bound(m, root, path.Clean("/"+group), total)
			}
		}
	}
	return m
}

// bound applies the limits of a cgroup and of all above it, which other machines may share. A container sees its own at the top.
func (c controller) bound(m memory, root fs.FS, group string, total int64) memory {
	dir := path.Join(c.mount, group)
	for _, name := range c.limits {
		if limit := number(read(root, dir, name)); limit > 0 && limit < total {
			used := number(read(root, dir, c.usage)) - entry(read(root, dir, "memory.stat"), c.idleCache)
			m = m.within(limit, limit-used)
		}
	}
	if group == "/" {
		return m
	}
	return c.bound(m, root, path.Dir(group), total)
}

// read is empty for a file that is not there.
func read(root fs.FS, name ...string) string {
	text, _ := fs.ReadFile(root, path.Join(name...))
	return string(text)
}

// number is zero for anything else, such as "max".
func number(text string) int64 {
	n, _ := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	return n
}

// entry is the number after a key.
func entry(text, key string) int64 {
	words := strings.Fields(text)
	if i := slices.Index(words, key); i >= 0 && i+1 < len(words) {
		return number(words[i+1])
	}
	return 0
}
