package lnurl

import (
	"net/netip"
	"syscall"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/sys/socket"
)

const httpsPort = 443

// refusePrivate is a net.Dialer's Control. It sees the very address that is about to be dialled, so no answer of DNS gets round it.
func refusePrivate(_, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if err != nil || to.Port() != httpsPort || !socket.IsPublic(to.Addr()) {
		return errNotPublic()
	}
	return nil
}

func errNotPublic() error {
	return op.BadField(field, "must lead to HTTPS on port %d of a public IP address, unless the setting lnurl.private_hosts has its host", httpsPort)
}
