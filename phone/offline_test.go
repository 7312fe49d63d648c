package phone_test

import (
	"context"
	"crypto/pbkdf2"
	"crypto/sha512"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAPhraseIsReadAsPeopleTypeIt(t *testing.T) {
	phrase := strings.Repeat("abandon ", 11) + "about"
	want, err := pbkdf2.Key(sha512.New, phrase, []byte("mnemonice\u0301"), 2048, 32)
	require.NoError(t, err)
	seed, err := phone.SeedFromPhrase("\ufeff "+strings.ToUpper(strings.ReplaceAll(phrase, " ", " \r\n\t")), "\u00e9")
	require.NoError(t, err)
	require.Equal(t, want, seed[:])
	for wrong, cause := range map[string]string{
		phrase + " about": "13 words", strings.Replace(phrase, "about", "abuot", 1): "word 12", strings.Repeat("abandon ", 12): "does not add up",
	} {
		_, err := phone.SeedFromPhrase(wrong, "")
		require.ErrorContains(t, err, cause)
	}
	require.NotEqual(t, phone.NewPhrase(), phone.NewPhrase())
}

// network stands between a phone and its chain server. Each call takes delay, and is lost if that is negative.
type network struct {
	delay atomic.Int64
	url   string
}

func newNetwork(t *testing.T, server string) *network {
	target, err := url.Parse(server)
	require.NoError(t, err)
	n, proxy := &network{}, httputil.NewSingleHostReverseProxy(target)
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		delay := time.Duration(n.delay.Load())
		if delay < 0 {
			panic(http.ErrAbortHandler)
		}
		time.Sleep(delay)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(s.Close)
	n.url = s.URL
	return n
}

func TestAPhoneStartsOfflineCatchesUpAndIsRestored(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	w := clitest.NewWorld(t)
	net := newNetwork(t, w.Server.URL)
	dir, chain := filepath.Join(w.Root, "phone"), phone.Chain{URL: net.url, User: w.Server.User, Password: w.Server.Password}
	seed, err := phone.SeedFromPhrase(phone.NewPhrase(), "")
	require.NoError(t, err)
	require.NoError(t, phone.CreateWith(dir, chain, seed))
	require.NoFileExists(t, filepath.Join(dir, "seed"))
	_, err = phone.StartWith(ctx, dir, phone.Seed{1}, nil)
	require.ErrorContains(t, err, "wrong seed")

	var p *phone.Phone
	start := func(dir string, delay time.Duration) *pb.GetBalanceResponse {
		if p != nil {
			require.NoError(t, p.Close())
		}
		net.delay.Store(int64(delay))
		p, err = phone.StartWith(ctx, dir, seed, nil)
		require.NoError(t, err)
		balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
		require.NoError(t, err)
		return balance
	}
	defer func() { require.NoError(t, p.Close()) }()
	current := func() int64 {
		net.delay.Store(0)
		balance, err := p.WaitCurrent(ctx)
		require.NoError(t, err)
		return balance.Wallet.SpendableSat + balance.Wallet.AnchorReserveSat
	}

	// It is paid before it has ever seen the chain.
	require.Contains(t, start(dir, -1).Stale, "chain server")
	made, err := p.NewAddress(ctx, &pb.NewAddressRequest{})
	require.NoError(t, err)
	script, err := destination.AddressScript(made.Address, &chaincfg.RegressionNetParams)
	require.NoError(t, err)
	pay := func(blocks int) {
		_, err := w.Sim.Fund(wire.NewTxOut(700_000, script))
		require.NoError(t, err)
		w.Mine(blocks)
	}
	pay(10)
	require.EqualValues(t, 700_000, current())

	offline := start(dir, -1)
	require.NotEmpty(t, offline.Stale)
	require.EqualValues(t, 700_000, offline.Wallet.SpendableSat+offline.Wallet.AnchorReserveSat)
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	require.NotEmpty(t, info.Blind, "so it takes no payment")

	// These blocks would take minutes.
	w.Mine(1500)
	pay(10)
	require.NotEmpty(t, start(dir, 50*time.Millisecond).Stale)
	require.EqualValues(t, 1_400_000, current())

	again := filepath.Join(w.Root, "again")
	require.NoError(t, phone.Restore(again, chain, seed, 0))
	start(again, 0)
	require.EqualValues(t, 1_400_000, current())

	chain.Password = "wrong"
	require.NoError(t, phone.Create(again+"2", chain))
	_, err = phone.Start(ctx, again+"2", nil)
	require.ErrorContains(t, err, "password")
}

func TestAFirstStartOnASlowNetworkBeginsAtTheTip(t *testing.T) {
	w := clitest.NewWorld(t)
	net := newNetwork(t, w.Server.URL)
	net.delay.Store(int64(1100 * time.Millisecond))
	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{URL: net.url, User: w.Server.User, Password: w.Server.Password}))
	p, err := phone.Start(t.Context(), dir, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Close()) }()
	balance, err := p.GetBalance(t.Context(), &pb.GetBalanceRequest{})
	require.NoError(t, err)
	require.Empty(t, balance.Stale)
}

func TestARestoreHeightPastTheTipIsNoticedAfterAnOfflineStart(t *testing.T) {
	w := clitest.NewWorld(t)
	net := newNetwork(t, w.Server.URL)
	net.delay.Store(-1)
	dir, seed := filepath.Join(w.Root, "phone"), phone.Seed{1}
	require.NoError(t, phone.Restore(dir, phone.Chain{URL: net.url, User: w.Server.User, Password: w.Server.Password}, seed, 900_000))
	p, err := phone.StartWith(t.Context(), dir, seed, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Close()) }()
	net.delay.Store(0)
	w.Until("it says why it is empty", func() bool {
		balance, err := p.GetBalance(t.Context(), &pb.GetBalanceRequest{})
		require.NoError(t, err)
		require.NotEmpty(t, balance.Stale)
		return strings.Contains(balance.Stale, "899999")
	})
}
