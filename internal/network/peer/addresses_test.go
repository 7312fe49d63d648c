package peer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestCallersAreToldTheAddressesAndEachChange(t *testing.T) {
	t.Parallel()
	hub, phone := start(t, hubKey), start(t, phoneKey)
	told := func() []string { return phone.collect(1)[0].(*lnwire.Addresses).Addrs }
	hub.Advertise([]string{"a.example:1", "b.example:1"})
	standard := hub.visit(otherKey)
	link := next[Up](hub).Link
	connect(phone, hub, hub.addr)
	require.Equal(t, []string{"a.example:1", "b.example:1"}, told())

	hub.Advertise([]string{"a.example:1", "b.example:1"})
	phone.quiet(moment)
	var many []string
	for i := range maxAddresses + 2 {
		many = append(many, fmt.Sprint("c.example:", i))
	}
	hub.Advertise(append(many, "no port"))
	require.Equal(t, many[2:], told())

	link.Send(&lnwire.Stfu{})
	hear[*lnwire.Stfu](standard)
}

func TestLearnedAddressesAreTriedBeforeGivenOnes(t *testing.T) {
	t.Parallel()
	first, added := start(t, hubKey), start(t, hubKey)
	phone := start(t, phoneKey)
	connect(phone, first, first.addr)
	phone.Learn(id(hubKey), []string{added.addr})
	first.Close()
	next[Up](added)

	k := &keeper{last: "last", told: []string{"told"}, addrs: []string{"given"}}
	require.Equal(t, []string{"last", "told", "given"}, k.known())
}

func TestAPeerThatHasMovedIsFoundAtItsAnnouncedAddress(t *testing.T) {
	t.Parallel()
	old, moved := start(t, hubKey), start(t, hubKey)
	phone := start(t, phoneKey, func(c *Config) { c.Announced = func(ln.NodeID) []string { return []string{moved.addr} } })
	connect(phone, old, old.addr)
	old.Close()
	next[Up](moved)
}

func TestOpenBugAPhoneCannotFindMachinesThatWereAddedWhileItWasAway(t *testing.T) {
	t.Parallel()
	first, added := start(t, hubKey), start(t, hubKey)
	for _, m := range []*Manager{first.Manager, added.Manager} {
		m.Advertise([]string{first.addr, added.addr})
	}
	first.Close()
	phone := start(t, phoneKey)
	phone.Keep(id(hubKey), []string{first.addr})
	var dials []string
	require.Eventually(t, func() bool {
		dials = append(dials, phone.takeDials()...)
		return len(dials) >= 2
	}, time.Minute, 10*time.Millisecond)
	openbugs.Expect(t, "lone-1", slices.Contains(dials, added.addr), "the phone tries the other machine", dials)
}

func TestARestartedPhoneSkipsTheRedirect(t *testing.T) {
	t.Parallel()
	front, leader := cluster(t)
	gone := start(t, hubKey)
	gone.Close()
	for _, c := range []struct {
		given, last string
		dials       []string
	}{
		{front.addr, leader.addr, []string{leader.addr}},
		{front.addr, gone.addr, []string{gone.addr, front.addr, leader.addr}},
		{"old.example:1", leader.addr, []string{front.addr, leader.addr}},
	} {
		phone := start(t, phoneKey)
		phone.Recall(id(hubKey), []string{c.given}, c.last)
		phone.Keep(id(hubKey), []string{front.addr})
		require.Equal(t, leader.addr, next[Up](phone).Dialled)
		require.Empty(t, next[Up](leader).Dialled)
		require.Equal(t, c.dials, phone.takeDials())
		phone.Close()
		next[Down](leader)
	}
}

func TestBadAddressesEndTheLink(t *testing.T) {
	t.Parallel()
	m := start(t, phoneKey)
	for _, addrs := range [][]string{{"no port"}, {strings.Repeat("a", 300) + ":1"}, slices.Repeat([]string{"a.example:1"}, maxAddresses+1)} {
		c := m.visit(hubKey)
		next[Up](m)
		c.say(&lnwire.Addresses{Addrs: addrs})
		c.warned("addresses")
		next[Down](m)
	}
}
