package socket

import (
	"net"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// readPlain is Read. At an urgent mark, Linux says that there is nothing to read if the thread has a signal pending, and Go
// then waits for input that has come already. So where it can reach the descriptor, it first waits for input, and then reads with signals held back.
func readPlain(conn net.Conn, p []byte) (int, error) {
	exposed, ok := conn.(syscall.Conn)
	if !ok || len(p) == 0 {
		return conn.Read(p)
	}
	raw, err := exposed.SyscallConn()
	if err == nil {
		err = raw.Read(func(fd uintptr) bool { return rawPoll(int(fd)) != 0 })
	}
	if err != nil {
		return 0, err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^all.Val[i]
	}
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &all, &before)    // It fails only for a wrong first argument.
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) //nolint:errcheck // likewise
	return conn.Read(p)
}
