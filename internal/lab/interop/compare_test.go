package interop

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/noise"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var (
	measure    = flag.Duration("measure", 0, "how long TestCompare measures each load; without it, it makes a short check")
	phoneCount = flag.Int("phones", 2, "phones in TestCompare, each a process with one channel")
	loads      = flag.String("loads", "8", "TestCompare's loads, with commas between: payments in flight, or IN_FLIGHT@MOST_PER_SECOND")
	onions     = flag.String("onions", "auto", "the phones' peer.onions in TestCompare; lnd is sent full ones in any case")
	lndFlags   = flag.String("lnd-flags", "", "more flags for the lnd hub in TestCompare")
)

const (
	// marketCapacity is enough that no load drains a channel.
	marketCapacity = 500_000_000
	marketShare    = marketCapacity / 2
)

// TestCompare puts the same phones and the same payments around each hub in turn. In "own", our hub is
// itself the payer and then the payee, through the API of all its machines.
func TestCompare(t *testing.T) {
	forward := func(m *market) { m.play("forward", m.phones, m.phones) }
	t.Run("lnd", func(t *testing.T) { forward(aroundLND(t)) })
	t.Run("spliced", func(t *testing.T) { forward(aroundSpliced(t)) })
	t.Run("own", func(t *testing.T) {
		m := aroundSpliced(t)
		m.play("send", m.machines, m.phones)
		m.play("receive", m.phones, m.machines)
	})
}

// trader is a process of ours, as an outside client sees it.
type trader struct {
	*clitest.Machine
	api.Client
	// book is a phone's channel. A hub's machine has none.
	book *book
}

func traders(machines []*clitest.Machine) (all []*trader) {
	for _, m := range machines {
		settings, err := config.Dir(m.Dir).Config()
		require.NoError(m, err)
		all = append(all, &trader{Machine: m, Client: api.NewClient("http://"+settings.API.Listen, m.Read("token"), nil)})
	}
	return all
}

// market is a hub with a channel to each phone.
type market struct {
	*clitest.World
	phones []*trader
	hub    []int // process ids
	// machines are the hub's, if it is ours.
	machines []*trader
	// atHub returns each phone's balance as the hub has it, by channel id, if nothing is in flight there.
	atHub func() map[string]int64
	// slack is how far the hub's figures may be rounded, in millisatoshis.
	slack float64
}

func newMarket(w *clitest.World, hubID, hubAddrs string) *market {
	var machines []*clitest.Machine
	for i := range *phoneCount {
		machines = append(machines, w.InitNode(fmt.Sprint("phone", i), 1)...)
	}
	for _, phone := range machines {
		phone.Edit("spliced.toml", `onions = "auto"`, fmt.Sprintf("onions = %q", *onions))
	}
	clitest.Start(machines...)
	for _, phone := range machines {
		phone.Text("connect", hubID+"@"+hubAddrs)
	}
	return &market{World: w, phones: traders(machines)}
}

// confirm mines the fundings, and opens the books.
func (m *market) confirm() {
	m.Mine(6)
	for _, phone := range m.phones {
		phone.book = &book{id: channelsOf(phone.Machine)[0].ChannelId, capacity: marketCapacity, local: marketShare * 1000}
	}
	m.check()
}

// check holds both ends of every channel to the books.
func (m *market) check() {
	var atHub map[string]int64
	m.Until("the hub is at rest", func() bool {
		atHub = m.atHub()
		return len(atHub) == len(m.phones)
	})
	for _, phone := range m.phones {
		var c *pb.Channel
		m.Until(phone.Dir+" is at rest", func() bool {
			c = phone.Channel(phone.book.id)
			return clitest.AtRest(c)
		})
		require.Equal(m, *phone.book, book{c.ChannelId, c.CapacitySat, c.LocalMsat}, "at the phone")
		require.InDelta(m, phone.book.local, atHub[c.ChannelId], m.slack, "at the hub")
	}
}

// aroundSpliced makes a hub of three machines with the settings that `spliced init` gives it.
func aroundSpliced(t *testing.T) *market {
	w := clitest.NewWorld(t)
	machines := w.InitNode("hub", 3, "--hub", "--listen", clitest.FreeAddrs(3))
	clitest.Start(machines...)
	hub := traders(machines)
	first := machines[0]
	first.Fund(int64(*phoneCount+1) * marketCapacity)
	w.Mine(3, first)
	m := newMarket(w, first.ID, strings.Join(clitest.Answer[pb.GetInfoResponse](first, "info").Addresses, ","))
	order := &pb.OpenChannelsRequest{IdempotencyKey: "open"}
	for _, phone := range m.phones {
		order.Channels = append(order.Channels, &pb.NewChannel{NodeId: phone.ID, CapacitySat: marketCapacity, PushMsat: marketShare * 1000})
	}
	opened, err := hub[0].OpenChannels(t.Context(), order)
	require.NoError(t, err)
	w.Broadcast(opened.Txid)
	for _, machine := range machines {
		m.hub = append(m.hub, machine.PID())
	}
	m.machines = hub
	m.atHub = func() map[string]int64 {
		balances := map[string]int64{}
		for _, c := range channelsOf(first) {
			if c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && c.Online && c.Htlcs == 0 {
				balances[c.ChannelId] = c.RemoteMsat
			}
		}
		return balances
	}
	m.confirm()
	return m
}

// aroundLND makes one lnd the hub, with our hub's fees. It flushes as it always does. The rest are
// the settings under which it spent the least on a payment; journal/baseline.md has the others.
func aroundLND(t *testing.T) *market {
	start := lightningDaemonIn(t, []string{"GOGC=800", "GOMAXPROCS=4"}, append([]string{
		"--channel-commit-interval=1s", "--channel-commit-batch-size=300", "--db.no-rev-log-amt-data",
		"--debuglevel=error", "--protocol.wumbo-channels", "--bitcoin.feerate=100", "--bitcoin.defaultchanconfs=3",
		"--bitcoind.blockpollinginterval=1s", "--bitcoind.txpollinginterval=10s", fmt.Sprint("--num-restricted-slots=", *phoneCount),
	}, strings.Fields(*lndFlags)...)...)
	w := clitest.NewWorld(t)
	hub := start(w).(*lnd)
	for range *phoneCount {
		w.Send(hub.address(), 2*marketCapacity)
	}
	w.Mine(3)
	w.Until("lnd has its coins", func() bool { return hub.onChain() == int64(*phoneCount)*2*marketCapacity && hub.height() == w.Height() })
	m := newMarket(w, noise.NewIdentity(hub.key).Public().String(), hub.addr)
	for _, phone := range m.phones {
		txid, err := hub.open(phone.ID, marketCapacity, marketShare)
		require.NoError(t, err)
		w.Broadcast(txid)
	}
	m.hub, m.slack = []int{hub.pid}, 1000
	m.atHub = func() map[string]int64 {
		balances := map[string]int64{}
		for id, c := range hub.channels() {
			if c.online && c.htlcs == 0 {
				balances[id] = c.capacity*1000 - c.local
			}
		}
		return balances
	}
	m.confirm()
	return m
}
