package proc

import (
	"net"
	"slices"

	"github.com/prometheus/procfs"
)

// TrafficAt returns a reader of the kernel's totals, in and out, for the interface that has an address.
// They are zero on loopback, which all of a host's processes share, and where the kernel does not tell.
func TrafficAt(addr string) func() (packets, bytes int64) {
	name := interfaceAt(addr)
	return func() (packets, bytes int64) {
		fs, err := procfs.NewDefaultFS()
		if err != nil {
			return 0, 0
		}
		all, _ := fs.NetDev()
		d := all[name]
		return int64(d.RxPackets + d.TxPackets), int64(d.RxBytes + d.TxBytes)
	}
}

// HostCPU returns the nanoseconds for which the host's cores have run anything, the kernel included, and for which
// its hypervisor has kept them waiting. They are zero where the kernel does not tell.
func HostCPU() (busy, stolen int64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat()
	c := stat.CPUTotal
	return int64(1e9 * (c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ)), int64(1e9 * c.Steal)
}

func interfaceAt(addr string) (name string) {
	own, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil || own.IP.IsLoopback() {
		return ""
	}
	all, _ := net.Interfaces()
	for _, i := range all {
		addrs, _ := i.Addrs()
		if slices.ContainsFunc(addrs, func(a net.Addr) bool { n, ok := a.(*net.IPNet); return ok && n.IP.Equal(own.IP) }) {
			return i.Name
		}
	}
	return ""
}
