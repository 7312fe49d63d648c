package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Each hub dials the other, at whichever of its three machines answers.
func TestTwoHubsRouteForEachOther(t *testing.T) {
	t.Parallel()
	for _, standard := range []bool{false, true} {
		t.Run(fmt.Sprint("standard only: ", standard), func(t *testing.T) {
			w := clitest.NewWorld(t)
			var hubs [2][]*clitest.Machine
			var phones [2]*clitest.Machine
			doors := [2]string{clitest.FreeAddrs(3), clitest.FreeAddrs(3)}
			for i := range hubs {
				hubs[i] = w.InitNode(fmt.Sprint("hub", i), 3, "--hub", "--listen", doors[i], "--shards", "3", "--settle-every", "never")
				phones[i] = w.InitNode(fmt.Sprint("phone", i), 1)[0]
			}
			for i, machines := range hubs {
				for _, m := range machines {
					entry := fmt.Sprintf("[[named_peer]]\nid = '%s'\naddresses = ['%s']\nrouting = true\n", hubs[1-i][0].ID, strings.ReplaceAll(doors[1-i], ",", "', '"))
					m.Edit("spliced.toml", "[settlement]", entry+"[settlement]")
					m.Edit("spliced.toml", "[peer]", fmt.Sprint("[peer]\nstandard_only = ", standard && i == 1))
				}
			}
			clitest.Start(slices.Concat(hubs[0], hubs[1], phones[:])...)
			a, b := hubs[0][0], hubs[1][0]
			a.Fund(9_000_000, 9_000_000, 9_000_000, 9_000_000)
			b.Fund(9_000_000, 9_000_000)
			w.Mine(3, a, b)
			open := func(from *clitest.Machine, to string) string {
				w.Until("the peer is connected", func() bool {
					return slices.ContainsFunc(clitest.Answer[pb.ListPeersResponse](from, "peers").Peers, func(p *pb.Peer) bool { return p.NodeId == to && p.Connected })
				})
				opened := clitest.Answer[pb.OpenChannelsResponse](from, "open", to, "2000000sat", "--push", "1000000sat")
				w.Broadcast(opened.Txid)
				return from.Channel(opened.Channels[0]).ChannelId
			}
			var private [2]string
			for i, phone := range phones {
				phone.Text("connect", hubs[i][0].ID+"@"+doors[i])
				private[i] = open(hubs[i][0], phone.ID)
			}
			public := open(a, b.ID)

			announce := func(old string) (id string) {
				w.Mine(6, a, b)
				w.Until("both hubs have announced the channel", func() bool {
					id = a.Channel(public).Routing.ShortChannelId
					return id != old && b.Channel(public).Routing.ShortChannelId == id
				})
				return id
			}
			// Each hub pays the other's phone, which leaves the public channel as it was.
			payAcross := func() {
				w.Until("the channels are at rest", func() bool {
					return clitest.AtRest(a.Channel(public)) && clitest.AtRest(b.Channel(public)) &&
						clitest.AtRest(phones[0].Channel(private[0])) && clitest.AtRest(phones[1].Channel(private[1]))
				})
				for i, payer := range []*clitest.Machine{b, a} {
					payer.Text("pay", clitest.Answer[pb.CreateInvoiceResponse](phones[i], "invoice", "create", "10000sat").Invoice.Text)
				}
			}
			first := announce("")
			payAcross()

			for i := range 3 {
				hubs[0][i].Kill()
				hubs[1][i].Kill()
				a, b = hubs[0][(i+1)%3], hubs[1][(i+1)%3]
				payAcross()
				clitest.Start(hubs[0][i], hubs[1][i])
				a.Text("cluster", "status", "--wait")
				b.Text("cluster", "status", "--wait")
			}

			a.Text("splice", "in", public, "500000sat")
			w.Broadcast(a.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
			announce(first)
			payAcross()
			w.Until("the balance is as it began", func() bool { return b.Channel(public).LocalMsat == 1_000_000_000 })

			require.Contains(t, a.Text("policy", public, "--fee-ppm", "7"), "7 ppm")
			w.Until("the peer has the new policy", func() bool { return b.Channel(public).Hint.Policy.FeePpm == 7 })
			require.Equal(t, map[bool]uint32{false: 288, true: 144}[standard], b.Channel(public).Hint.Policy.ExpiryDeltaBlocks, "the claim window is an extension")
		})
	}
}
