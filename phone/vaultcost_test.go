package phone_test

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/lab/wan"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var measureVault = flag.Bool("measure-vault", false, "print the figures of journal/vault.md, which takes some minutes")

const roundTrip = 100 * time.Millisecond

// path is a way to a server whose round trip can be set. A connection takes one round trip to open.
type path struct {
	address  string
	lag      wan.Lag
	delay    atomic.Int64
	up, down atomic.Int64
}

func (p *path) set(roundTrip time.Duration) {
	p.lag.Set(roundTrip / 2)
	p.delay.Store(int64(roundTrip))
}

type counter struct {
	io.Writer
	bytes *atomic.Int64
}

func (c counter) Write(data []byte) (int, error) {
	c.bytes.Add(int64(len(data)))
	return c.Writer.Write(data)
}

func (w *wallet) pathTo(server string) *path {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(w, err)
	w.Cleanup(func() { listener.Close() })
	p := &path{address: listener.Addr().String()}
	relay := func(near net.Conn) {
		defer near.Close()
		time.Sleep(time.Duration(p.delay.Load()) * 3 / 2) // The first bytes then wait no further on their way here.
		far, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		go func() {
			defer far.Close()
			_, _ = io.Copy(counter{far, &p.up}, near)
		}()
		_, _ = io.Copy(counter{near, &p.down}, far)
	}
	go func() {
		for lagged := p.lag.Listener(listener); ; {
			near, err := lagged.Accept()
			if err != nil {
				return
			}
			go relay(near)
		}
	}()
	return p
}

// distant is a wallet that reaches its hub, its vault and its chain server by paths.
type distant struct {
	*wallet
	toHub, toVault, toChain *path
	hubAPI                  api.Client
	hubURL                  string
}

func newDistant(t *testing.T, vaulted bool) *distant {
	if !*measureVault {
		t.Skip("needs -measure-vault")
	}
	t.Parallel()
	w := newWallet(t)
	d := &distant{wallet: w, toHub: w.pathTo(w.door), toVault: w.pathTo(w.vault.Listen), toChain: w.pathTo(strings.TrimPrefix(w.Server.URL, "http://"))}
	w.chain.URL, w.chain.Vault = "http://"+d.toChain.address, strings.Replace(w.vault.Address, w.vault.Listen, d.toVault.address, 1)
	if !vaulted {
		w.chain.Vault, w.chain.VaultToken = "", ""
	}
	cfg, err := config.Dir(w.hub.Dir).Config()
	require.NoError(t, err)
	d.hubURL = "http://" + cfg.API.Listen
	d.hubAPI = api.NewClient(d.hubURL, w.hub.Read("token"), nil)
	return d
}

func (d *distant) setRoundTrip(t time.Duration) {
	for _, p := range []*path{d.toHub, d.toVault, d.toChain} {
		p.set(t)
	}
}

func (d *distant) billOf(node api.Client) string {
	made, err := node.CreateInvoice(d.ctx, &pb.CreateInvoiceRequest{AmountMsat: 10_000, Description: "tea"})
	require.NoError(d, err)
	return made.Invoice.Text
}

func summary(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("median %v, p99 %v, of %d", times[len(times)/2].Round(time.Millisecond), times[len(times)*99/100].Round(time.Millisecond), len(times))
}

func TestMeasureARestore(t *testing.T) {
	for _, history := range []int{10, 20_000} {
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			d := newDistant(t, true)
			p := d.create(d.toHub.address)
			var payers sync.WaitGroup
			for range 10 {
				payers.Go(func() {
					for range history / 10 {
						d.pay(p, d.billOf(d.hubAPI))
					}
				})
			}
			payers.Wait()
			require.NoError(t, p.Leave(d.ctx))
			t.Logf("%d payments uploaded %d bytes", history, d.toVault.up.Load())
			d.setRoundTrip(roundTrip)
			for range 3 {
				require.NoError(t, p.Close())
				bill, dir, began := d.billOf(d.hubAPI), d.newDevice(), time.Now()
				state, err := phone.RestoreFromVault(d.ctx, dir, d.chain, d.phrase, phone.RefuseOpen)
				require.NoError(t, err)
				restored := time.Since(began)
				p = d.start(dir)
				d.pay(p, bill)
				t.Logf("%d bytes restored in %v, and the first payment made at %v", state.Bytes, restored, time.Since(began))
				require.NoError(t, p.Leave(d.ctx))
			}
			require.NoError(t, p.Close())
		})
	}
}

func TestMeasurePayments(t *testing.T) {
	const samples = 200
	for _, vaulted := range []bool{false, true} {
		for _, scene := range []string{"paying from a seal", "being paid from a seal", "paying in a row", "being paid in a row"} {
			t.Run(fmt.Sprint(scene, ", vault ", vaulted), func(t *testing.T) {
				d := newDistant(t, vaulted)
				p := d.create(d.toHub.address)
				defer p.Close()
				payer, payee := api.Client(p), d.hubAPI
				if strings.HasPrefix(scene, "being paid") {
					payer, payee = payee, payer
				}
				var bills []string
				for range samples {
					bills = append(bills, d.billOf(payee))
				}
				d.setRoundTrip(roundTrip)
				var times []time.Duration
				sent := d.toVault.up.Load()
				for _, bill := range bills {
					if strings.HasSuffix(scene, "seal") {
						require.NoError(t, p.Leave(d.ctx))
						time.Sleep(roundTrip) // for the last revocation to arrive
						require.NoError(t, p.Leave(d.ctx))
					}
					began := time.Now()
					_, err := payer.PayInvoice(d.ctx, &pb.PayInvoiceRequest{Invoice: bill})
					require.NoError(t, err)
					times = append(times, time.Since(began))
				}
				t.Logf("%s; %d bytes uploaded for each", summary(times), (d.toVault.up.Load()-sent)/samples)
			})
		}
	}
}

var pauseSum = regexp.MustCompile(`(?m)^spliced_pause_seconds_sum (\S+)`)

func (d *distant) paused() time.Duration {
	request, err := http.NewRequestWithContext(d.ctx, http.MethodGet, d.hubURL+"/metrics", nil)
	require.NoError(d, err)
	request.Header.Set("Authorization", "Bearer "+d.hub.Read("token"))
	response, err := http.DefaultClient.Do(request)
	require.NoError(d, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(d, err)
	seconds, err := strconv.ParseFloat(string(pauseSum.FindSubmatch(text)[1]), 64)
	require.NoError(d, err)
	return time.Duration(seconds * float64(time.Second))
}

func TestMeasurePauses(t *testing.T) {
	for _, vaulted := range []bool{false, true} {
		for _, mode := range []pb.SpliceMode{pb.SpliceMode_SPLICE_MODE_SETTLEMENT, pb.SpliceMode_SPLICE_MODE_NOW} {
			t.Run(fmt.Sprint(mode, ", vault ", vaulted), func(t *testing.T) {
				d := newDistant(t, vaulted)
				p := d.create(d.toHub.address)
				defer p.Close()
				d.setRoundTrip(roundTrip)
				var times []time.Duration
				for i := range 10 {
					before := d.paused()
					asked, err := p.SpliceOut(d.ctx, &pb.SpliceOutRequest{IdempotencyKey: fmt.Sprint(i), Channel: d.channel, AmountSat: 20_000, Mode: mode})
					require.NoError(t, err)
					if mode == pb.SpliceMode_SPLICE_MODE_SETTLEMENT {
						require.NoError(t, p.WaitUnneeded(d.ctx, d.channel))
						d.hub.Text("settlement", "run")
					}
					d.Until("the splice is out", func() bool { return len(d.Mempool()) > 0 })
					d.Mine(3, d.hub)
					_, err = p.WaitLocked(d.ctx, asked.Splice)
					require.NoError(t, err)
					d.Until("the hub has locked", func() bool { return clitest.AtRest(d.hub.Channel(d.channel)) })
					times = append(times, d.paused()-before)
				}
				t.Log(summary(times))
			})
		}
	}
}
