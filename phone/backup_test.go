package phone_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAnAppRestoresItsBackupOnANewDevice(t *testing.T) {
	t.Parallel()
	w, ctx, seed := clitest.NewWorld(t), t.Context(), phone.Seed{8}
	chain := phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}
	lost, restored, file := filepath.Join(w.Root, "lost"), filepath.Join(w.Root, "restored"), filepath.Join(w.Root, "backup")
	require.NoError(t, phone.CreateWith(lost, chain, seed))
	p, err := phone.Options{Seed: &seed, StateDir: t.TempDir()}.Start(ctx, lost)
	require.NoError(t, err)
	made, err := p.CreateInvoice(ctx, &pb.CreateInvoiceRequest{Description: "tea"})
	require.NoError(t, err)
	stream, err := p.Backup(ctx, &pb.BackupRequest{})
	require.NoError(t, err)
	var data []byte
	for stream.Receive() {
		data = append(data, stream.Msg().Data...)
	}
	require.NoError(t, stream.Err())
	require.NoError(t, os.WriteFile(file, data, 0o600))
	require.NoError(t, p.Close())

	require.ErrorContains(t, phone.RestoreBackup(restored, chain, phone.Seed{9}, file), "another node's")
	require.NoError(t, phone.RestoreBackup(restored, chain, seed, file))
	p, err = phone.Options{Seed: &seed, StateDir: t.TempDir()}.Start(ctx, restored)
	require.NoError(t, err)
	defer p.Close()
	state, err := p.GetRecovery(ctx, &pb.GetRecoveryRequest{})
	require.NoError(t, err)
	require.True(t, state.Recovery.Needed)
	kept, err := p.GetInvoice(ctx, &pb.GetInvoiceRequest{PaymentHash: made.Invoice.PaymentHash})
	require.NoError(t, err)
	require.Equal(t, "tea", kept.Invoice.Description)
}
