package api

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestOpenBugDataOnDiskIsNotEncrypted(t *testing.T) {
	const description = "two tickets for the Smiths"
	dir := t.TempDir()
	_, n := startHubIn(t, dir)
	url, _ := listen(t.Context(), t, n)
	_, err := NewClient(url, token, nil).CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{Description: description})
	require.NoError(t, err)
	files, legible := os.DirFS(dir), false
	require.NoError(t, fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, err error) error {
		content, _ := fs.ReadFile(files, path) // A directory has none.
		legible = legible || bytes.Contains(content, []byte(description))
		return err
	}))
	openbugs.Expect(t, "manual-5", !legible, "a stolen disk shows no invoice")
}
