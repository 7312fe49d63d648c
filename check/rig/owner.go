package rig

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// diagRequest is Linux's inet_diag_req_v2, with its netlink header. Ports and addresses are big-endian.
type diagRequest struct {
	unix.NlMsghdr
	Family, Protocol, _, _ uint8
	States                 uint32
	SourcePort, Port       [2]byte
	Source, Destination    [16]byte
	_                      uint32
	Cookie                 [2]uint32
}

// inodeAt is where the answer, a header and an inet_diag_msg, has the socket's inode.
const inodeAt = unix.NLMSG_HDRLEN + 68

// callersSocket returns the name that /proc/PID/fd has for the other end of a connection, or "" if that
// has closed or is on another host. /proc/net/tcp has it too, but can take half a minute to read on a busy host.
func callersSocket(conn net.Conn) (string, error) {
	from, to := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	request := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: [2]uint32{^uint32(0), ^uint32(0)}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.SourcePort[:], uint16(from.Port))
	binary.BigEndian.PutUint16(request.Port[:], uint16(to.Port))
	copy(request.Source[:], from.IP.To4())
	copy(request.Destination[:], to.IP.To4())

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return "", err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	if err := binary.Write(kernel, binary.NativeEndian, request); err != nil {
		return "", err
	}
	answer := make([]byte, 4096)
	if _, err := kernel.Read(answer); err != nil || binary.NativeEndian.Uint16(answer[4:]) == unix.NLMSG_ERROR {
		return "", err
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(answer[inodeAt:])), nil
}

// files returns the names of the program's open files.
func (p *Process) files() map[string]bool {
	names := map[string]bool{}
	links, _ := filepath.Glob(p.proc() + "/fd/*")
	for _, link := range links {
		if name, err := os.Readlink(link); err == nil {
			names[name] = true
		}
	}
	return names
}
