package phone_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// usedSeed is the phrase of a lost phone, which was paid 100,000 sat 20 blocks ago.
type usedSeed struct {
	*clitest.World
	chain  phone.Chain
	phrase phone.Phrase
	// dir is for its successor.
	dir string
}

func useSeed(w *clitest.World, chain phone.Chain, words string) usedSeed {
	u := usedSeed{w, chain, phone.Phrase{Words: words}, filepath.Join(w.Root, "lost")}
	require.NoError(w, phone.CreateWith(u.dir, chain, u.phrase))
	p := u.start()
	var address *pb.NewAddressResponse
	w.Until("it gives an address", func() bool {
		address, _ = p.NewAddress(w.Context(), &pb.NewAddressRequest{})
		return address != nil
	})
	require.NoError(w, p.Close())
	w.Send(address.Address, 100_000)
	w.Mine(20)
	u.dir = filepath.Join(w.Root, "found")
	return u
}

func newUsedSeed(t *testing.T) usedSeed {
	w := clitest.NewWorld(t)
	return useSeed(w, phone.Chain{Electrum: []string{serveElectrum(w, simchain.Honest)}}, phone.NewPhrase())
}

func (u usedSeed) fullNode() phone.Chain {
	return phone.Chain{URL: u.Server.URL, User: u.Server.User, Password: u.Server.Password}
}

func (u usedSeed) start() *phone.Phone {
	p, err := phone.Options{Phrase: &u.phrase, StateDir: u.dir + "-state"}.Start(u.Context(), u.dir)
	require.NoError(u, err)
	return p
}

func (u usedSeed) balance(p *phone.Phone) *pb.GetBalanceResponse {
	balance, err := p.GetBalance(u.Context(), &pb.GetBalanceRequest{})
	require.NoError(u, err)
	return balance
}

func (u usedSeed) requireCoin() {
	p := u.start()
	defer p.Close()
	u.Until("the coin is found", func() bool { return u.balance(p).Wallet.SpendableSat == 100_000 })
}

func (u usedSeed) warnsOfUnreadBlocks() bool {
	p := u.start()
	defer p.Close()
	return slices.ContainsFunc(u.balance(p).Incomplete, func(why string) bool { return strings.Contains(why, "have not been read") })
}

func TestALightRestoreFindsCoinsFromBeforeItsHeight(t *testing.T) {
	u := newUsedSeed(t)
	require.NoError(t, phone.Restore(u.dir, u.chain, u.phrase, u.Height()-5))
	u.requireCoin()
}

func TestAnAppThatIsInstalledAgainFindsItsMoney(t *testing.T) {
	u := newUsedSeed(t)
	require.NoError(t, phone.CreateWith(u.dir, u.chain, u.phrase))
	u.requireCoin()
	require.True(t, u.warnsOfUnreadBlocks(), "it is still a restored node at its next start")
}

func TestABalanceIsIncompleteWhileBlocksThatCouldMatterAreUnread(t *testing.T) {
	u := newUsedSeed(t)
	full := u.fullNode()
	require.NoError(t, phone.Restore(u.dir, full, u.phrase, u.Height()-5))
	require.True(t, u.warnsOfUnreadBlocks())
	require.NoError(t, phone.DismissUnread(u.dir))
	require.False(t, u.warnsOfUnreadBlocks())

	u.dir += " again"
	require.NoError(t, phone.Restore(u.dir, full, u.phrase, 0))
	require.False(t, u.warnsOfUnreadBlocks())
	u.requireCoin()
}

func TestANewSeedIsNotRestored(t *testing.T) {
	u := newUsedSeed(t)
	u.phrase.Words = phone.NewPhrase()
	require.NoError(t, phone.CreateWith(u.dir, u.chain, u.phrase))
	p := u.start()
	defer p.Close()
	require.Empty(t, u.balance(p).Incomplete)
}

func TestAFullPhoneTakesOnlyAPhraseThatItHasJustMadeForANewOne(t *testing.T) {
	u := newUsedSeed(t)
	require.NoError(t, phone.CreateWith(u.dir, u.fullNode(), u.phrase))
	require.True(t, u.warnsOfUnreadBlocks())
	require.True(t, u.warnsOfUnreadBlocks(), "at its next start too")
	require.NoError(t, phone.DismissUnread(u.dir))
	require.False(t, u.warnsOfUnreadBlocks())

	u.dir, u.phrase.Words = u.dir+" new", strings.ToUpper(phone.NewPhrase())
	require.NoError(t, phone.CreateWith(u.dir, u.fullNode(), u.phrase))
	require.False(t, u.warnsOfUnreadBlocks())
}
