package proc

import (
	"net"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
)

// IsLoopback reports whether only this host can be meant by HOST:PORT.
func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// ListenAddr is what to listen on so as to be reached at addr. A host's name need not resolve, on the
// host itself, to the address that others use, so that is every interface unless addr is on loopback.
func ListenAddr(addr string) string {
	if IsLoopback(addr) {
		return addr
	}
	_, port, _ := net.SplitHostPort(addr)
	return ":" + port
}

// FileSystem names the type of the innermost mount that holds dir.
func FileSystem(dir string) (name string, err error) {
	mounts, err := procfs.GetMounts()
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	longest := 0
	for _, m := range mounts {
		if point := strings.TrimSuffix(m.MountPoint, "/") + "/"; strings.HasPrefix(dir+"/", point) && len(point) >= longest {
			name, longest = m.FSType, len(point)
		}
	}
	return name, err
}
