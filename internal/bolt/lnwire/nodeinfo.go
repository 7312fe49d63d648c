package lnwire

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// NodeAlias is the name that a node gives itself, padded with zeros.
type NodeAlias [32]byte

// NewNodeAlias refuses a name for which other nodes would ignore the announcement.
func NewNodeAlias(name string) (NodeAlias, error) {
	var alias NodeAlias
	copy(alias[:], name)
	if alias.String() != name || !alias.Valid() {
		return NodeAlias{}, fmt.Errorf("alias %q must be at most %d bytes of printable text", name, len(alias))
	}
	return alias, nil
}

func (a NodeAlias) String() string { return string(bytes.TrimRight(a[:], "\x00")) }

// Valid applies BOLT 1's rule for text: UTF-8 with no control, format, private or line-breaking character.
func (a NodeAlias) Valid() bool {
	forbidden := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Co, unicode.Zl, unicode.Zp) }
	return utf8.ValidString(a.String()) && !strings.ContainsFunc(a.String(), forbidden)
}

// NodeAddresses is a node announcement's address descriptors, as they are signed.
type NodeAddresses []byte

// The types of address descriptor.
const (
	addressIPv4 byte = iota + 1
	addressIPv6
	addressTorV2
	addressTorV3
	addressDNS
)

const torV3Size = 35

// NewNodeAddresses encodes addresses of the form host:port. BOLT 7 allows one DNS name, so any after the first are left out.
func NewNodeAddresses(addresses []string) (NodeAddresses, error) {
	var descriptors [][]byte
	named := false
	for _, address := range addresses {
		descriptor, err := describeAddress(address)
		if err != nil {
			return nil, fmt.Errorf("address %q: %w", address, err)
		}
		if descriptor[0] == addressDNS && named {
			continue
		}
		named = named || descriptor[0] == addressDNS
		descriptors = append(descriptors, descriptor)
	}
	slices.SortStableFunc(descriptors, func(a, b []byte) int { return int(a[0]) - int(b[0]) })
	return slices.Concat(descriptors...), nil
}

func describeAddress(address string) ([]byte, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return nil, errors.New("the port must be from 1 to 65535")
	}
	ip, _ := netip.ParseAddr(host)
	var descriptor []byte
	switch service, onion := strings.CutSuffix(host, ".onion"); {
	case ip.Unmap().Is4():
		descriptor = append([]byte{addressIPv4}, ip.Unmap().AsSlice()...)
	case ip.Is6():
		descriptor = append([]byte{addressIPv6}, ip.AsSlice()...)
	case onion:
		key, err := base32.StdEncoding.DecodeString(strings.ToUpper(service))
		if err != nil || len(key) != torV3Size {
			return nil, errors.New("not an onion service of version 3")
		}
		descriptor = append([]byte{addressTorV3}, key...)
	case validHostname(host):
		descriptor = append([]byte{addressDNS, byte(len(host))}, host...)
	default:
		return nil, errors.New("a host name must be 1 to 255 printable ASCII characters")
	}
	return binary.BigEndian.AppendUint16(descriptor, uint16(port)), nil
}

func validHostname(host string) bool {
	return host != "" && len(host) <= 255 && !strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r > '~' })
}

// Strings returns the usable addresses as host:port, up to the first descriptor that is unknown or cut short.
func (a NodeAddresses) Strings() (addresses []string) {
	c := NewReader(a)
	for len(c.buf) > 0 {
		var host string
		switch kind := c.take(1)[0]; kind {
		case addressIPv4:
			host = net.IP(c.take(net.IPv4len)).String()
		case addressIPv6:
			host = net.IP(c.take(net.IPv6len)).String()
		case addressTorV2:
			c.take(10)
		case addressTorV3:
			host = strings.ToLower(base32.StdEncoding.EncodeToString(c.take(torV3Size))) + ".onion"
		case addressDNS:
			var size uint8
			c.U8(&size)
			host = string(c.take(uint64(size)))
		default:
			return addresses
		}
		var port uint16
		c.U16(&port)
		if port != 0 && validHostname(host) {
			addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(int(port))))
		}
	}
	return addresses
}
