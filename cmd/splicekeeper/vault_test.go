package main

import (
	"context"
	"encoding/json"
	"flag"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/keepertest"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/front"
	"harborlane.example/spliced/internal/keeper/vault/postgres/postgrestest"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
)

// contest has two devices of each wallet write at once, and records which entries were acknowledged.
type contest struct {
	t       *testing.T
	wallets []*device
	writing sync.WaitGroup
	stop    context.CancelFunc
	count   atomic.Int64
	// acknowledged maps an entryName to its hash.
	acknowledged sync.Map
}

type entryName struct {
	wallet curve.Scalar
	number uint64
}

// startContest gives each wallet a device at every front.
func startContest(t *testing.T, fronts ...*keepertest.Service) *contest {
	ctx, stop := context.WithCancel(t.Context())
	c := &contest{t: t, stop: stop}
	for range 8 {
		wallet := newDevice(t, fronts[0])
		wallet.ask(t, &vault.Enrol{Token: fronts[0].Token})
		c.wallets = append(c.wallets, wallet)
		for _, f := range fronts {
			d := newDevice(t, f)
			d.Secret = wallet.Secret
			c.writing.Go(func() { c.write(ctx, d) })
		}
	}
	t.Cleanup(c.writing.Wait)
	return c
}

func (c *contest) write(ctx context.Context, d *device) {
	defer d.hangUp()
	for at := (vault.Position{}); ; time.Sleep(10 * time.Millisecond) {
		write := vaulttest.After(at, 500)
		head, err := link.Ask[vault.Head](ctx, d, write)
		if err != nil {
			return
		}
		if at = head.Position; at == write.Position() {
			_, twice := c.acknowledged.LoadOrStore(entryName{d.Secret, at.Number}, at.Hash)
			assert.False(c.t, twice, "two devices were told that they had written entry %d", at.Number)
			c.count.Add(1)
		}
	}
}

// goesOn waits for more acknowledgements than can have been in flight.
func (c *contest) goesOn() {
	was := c.count.Load()
	require.Eventually(c.t, func() bool { return c.count.Load() > was+200 }, 3*time.Minute, 10*time.Millisecond)
}

// requireAllKept reads each wallet's chain back.
func (c *contest) requireAllKept() {
	c.stop()
	c.writing.Wait()
	for _, d := range c.wallets {
		head := d.ask(c.t, &vault.GetHead{})
		require.False(c.t, head.RolledBack)
		for at := (vault.Position{}); at.Number < head.Number; {
			page, err := link.Ask[vault.Entries](c.t.Context(), d, &vault.Read{From: at.Number + 1})
			require.NoError(c.t, err)
			require.NotEmpty(c.t, page.Entries)
			for _, e := range page.Entries {
				require.Equal(c.t, at, e.After)
				at = e.Position()
				c.acknowledged.CompareAndDelete(entryName{d.Secret, at.Number}, at.Hash)
			}
		}
	}
	for name := range c.acknowledged.Range {
		c.t.Errorf("the acknowledged entry %d is lost", name.(entryName).number)
	}
}

func TestAVaultThatIsKilledUnderLoadKeepsWhatItAcknowledged(t *testing.T) {
	t.Parallel()
	s := keepertest.New(t, "vault")
	kill := launch(t, s)
	c := startContest(t, s, s)
	for range 3 {
		c.goesOn()
		kill()
		kill = launch(t, s)
	}
	c.goesOn()
	c.requireAllKept()
}

func twoFronts(t *testing.T, servers ...*postgrestest.Server) (first, second *keepertest.Service) {
	first = keepertest.New(t, "vault", "--postgres", postgrestest.URL(servers...))
	second = keepertest.New(t, "vault", first.Flags...)
	home, err := os.ReadFile(filepath.Join(first.Dir, "keeper.json"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(second.Dir, "keeper.json"), home, 0o600))
	second.Address = second.Text("key") + "@" + second.Listen
	return first, second
}

func TestAWalletIsAskedToSealThroughAnyFront(t *testing.T) {
	t.Parallel()
	first, second := twoFronts(t, postgrestest.Start(t))
	old, successor := newDevice(t, first.Start()), newDevice(t, second.Start())
	var asked atomic.Bool
	successor.Secret, old.OnNotice = old.Secret, func(any) { asked.Store(true) }
	write := vaulttest.After(old.ask(t, &vault.Enrol{Token: first.Token}).Position, 1)
	write.Open = true
	old.ask(t, write)
	for began := time.Now(); !asked.Load(); time.Sleep(50 * time.Millisecond) {
		require.Less(t, time.Since(began), time.Minute)
		successor.ask(t, &vault.AskToSeal{})
	}
}

func TestTwoFrontsKeepWhatTheyAcknowledgedThroughACrashAndAFailoverOfPostgreSQL(t *testing.T) {
	t.Parallel()
	primary := postgrestest.Start(t)
	standby := primary.Standby(true)
	first, second := twoFronts(t, primary, standby)
	launch(t, first)
	kill := launch(t, second)

	c := startContest(t, first, second)
	c.goesOn()
	primary.Kill()
	primary.Launch()
	c.goesOn()
	kill()
	launch(t, second)
	c.goesOn()
	primary.Kill()
	standby.Promote()
	c.goesOn()
	c.requireAllKept()

	first.Text(append([]string{"declare-rollback"}, first.Flags...)...)
	require.True(t, c.wallets[0].ask(t, &vault.GetHead{}).RolledBack)
}

func TestAnOpenWalletIsAskedToSealAndItsProviderToWakeIt(t *testing.T) {
	t.Parallel()
	wakes := make(chan front.Wake, 10)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event struct{ Data front.Wake }
		assert.NoError(t, json.NewDecoder(r.Body).Decode(&event))
		assert.True(t, strings.HasPrefix(r.Header.Get("Webhook-Signature"), "v1,"))
		wakes <- event.Data
	}))
	defer hook.Close()
	s := keepertest.New(t, "vault", "--webhook", hook.URL).Start()
	sealed, old, notices := newDevice(t, s), newDevice(t, s), make(chan any, 10)
	old.OnNotice = func(n any) { notices <- n }
	for _, d := range []*device{sealed, old} {
		write := vaulttest.After(d.ask(t, &vault.Enrol{Token: s.Token}).Position, 1)
		write.Open = d == old
		d.ask(t, write)
	}
	sealed.ask(t, &vault.AskToSeal{})
	sealed.hangUp()
	successor := newDevice(t, s)
	successor.Secret = old.Secret
	for range 3 {
		successor.ask(t, &vault.AskToSeal{})
	}
	wallet := curve.Public(old.Secret).String()
	require.Equal(t, &vault.AskToSeal{}, <-notices)
	require.Equal(t, front.Wake{Wallet: wallet, Token: "test", Reason: front.Restoring}, <-wakes)
	successor.hangUp()
	old.hangUp()
	require.Equal(t, front.Wake{Wallet: wallet, Token: "test", Reason: front.LeftOpen}, <-wakes)
	require.Empty(t, wakes)
}

var (
	vaultCores = flag.String("vault-cores", "", "the `list` of cores for taskset to give the vault")
	wallets    = flag.Int("wallets", 100_000, "how many wallets write")
	callers    = flag.Int("callers", 64, "how many of them write at once")
)

// BenchmarkWrites has wallets take turns to write 2 kB. Each write comes on a new connection, which is the dearest way.
func BenchmarkWrites(b *testing.B) {
	for _, store := range []string{"embedded", "postgres"} {
		b.Run(store, func(b *testing.B) {
			s := keepertest.New(b, "vault")
			if store == "postgres" {
				primary := postgrestest.Start(b)
				s.Flags = []string{"--postgres", postgrestest.URL(primary, primary.Standby(true))}
			}
			if *vaultCores == "" {
				launch(b, s)
			} else {
				launch(b, s, "taskset", "-c", *vaultCores)
			}
			devices, heads := make([]*device, *wallets), make([]vault.Position, *wallets)
			everyWallet := func(request func(i int) any) []time.Duration {
				took := make([]time.Duration, *wallets)
				var all sync.WaitGroup
				for first := range *callers {
					all.Go(func() {
						for i := first; i < *wallets; i += *callers {
							call, began := request(i), time.Now()
							heads[i], took[i] = devices[i].ask(b, call).Position, time.Since(began)
							devices[i].hangUp()
						}
					})
				}
				all.Wait()
				return took
			}
			everyWallet(func(i int) any {
				devices[i] = newDevice(b, s)
				return &vault.Enrol{Token: s.Token}
			})
			var took []time.Duration
			for b.Loop() {
				took = append(took, everyWallet(func(i int) any { return vaulttest.After(heads[i], 2000) })...)
			}
			for _, head := range heads {
				require.EqualValues(b, b.N, head.Number)
			}
			slices.Sort(took)
			b.ReportMetric(float64(len(took))/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func TestAFrontDoesNotListenWhileItWaitsForItsDatabase(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t)
	front, _ := twoFronts(t, server)
	holder, err := pgx.Connect(t.Context(), postgrestest.URL(server))
	require.NoError(t, err)
	defer holder.Close(t.Context())
	_, err = holder.Exec(t.Context(), "select pg_advisory_lock(hashtext('spliced vault'))")
	require.NoError(t, err)
	launch(t, front)
	server.Until("select exists (select from pg_locks where locktype = 'advisory' and not granted)")
	device := newDevice(t, front)
	_, err = net.Dial("tcp", device.Address.Host)
	require.Error(t, err)
	require.NoError(t, holder.Close(t.Context()))
	device.ask(t, &vault.Enrol{Token: front.Token})
}
