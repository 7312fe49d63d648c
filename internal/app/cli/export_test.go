package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// onNode runs commands against a stand-in, and returns what they print.
func onNode(t *testing.T, node splicedv1connect.NodeServiceHandler) func(args ...string) (status int, printed string) {
	flags := serveNode(t, node)
	return func(args ...string) (int, string) {
		var out bytes.Buffer
		status := Main(t.Context(), slices.Concat(flags, args), &out, io.Discard)
		return status, out.String()
	}
}

// bookkeeper exports its entries newest first, and notes whether the caller set a deadline.
type bookkeeper struct {
	splicedv1connect.UnimplementedNodeServiceHandler
	books   *pb.ExportBooksResponse
	hurried chan bool
}

func (k bookkeeper) ExportBooks(ctx context.Context, _ *pb.ExportBooksRequest, stream *connect.ServerStream[pb.ExportBooksResponse]) error {
	_, hurried := ctx.Deadline()
	k.hurried <- hurried
	for i := len(k.books.Entries); i > 0; i-- {
		if err := stream.Send(&pb.ExportBooksResponse{Entries: k.books.Entries[i-1 : i]}); err != nil {
			return err
		}
	}
	return stream.Send(&pb.ExportBooksResponse{Reconciliation: k.books.Reconciliation})
}

func TestAnExportHasNoDeadlineUnlessItIsGivenOne(t *testing.T) {
	node := bookkeeper{books: &pb.ExportBooksResponse{Reconciliation: &pb.Reconciliation{BlockHeight: 7}}, hurried: make(chan bool, 1)}
	run := onNode(t, node)
	for i := range 3 {
		var want bytes.Buffer
		require.NoError(t, writeJSON(&want, node.books))
		_, printed := run("export", "--json")
		require.Equal(t, want.String(), printed)
		require.False(t, <-node.hurried)
		node.books.Entries = append(node.books.Entries, &pb.Entry{At: timestamppb.New(time.Unix(int64(i), 0)), ExternalId: "[]\x1b"})
	}
	status, printed := run("export", "--timeout", "1h")
	require.Zero(t, status)
	require.Equal(t, 4, strings.Count(printed, "\n"))
	require.True(t, <-node.hurried)
	status, _ = run("export", "--timeout", "0")
	require.Equal(t, exitFailed, status)
}

func TestADescriptionKeepsItsSpacesHoweverItIsGiven(t *testing.T) {
	for _, args := range [][]string{{"--description", " a "}, {"--description= a "}, {"-m", " a "}, {"-m a "}} {
		require.Equal(t, args, unpadded(args))
	}
}

func TestACursorThatCannotBeSentIsNoReasonToRetry(t *testing.T) {
	run, _ := onLateNode(t)
	status, said := run("events", "--cursor", "\xff")
	require.Equal(t, exitFailed, status)
	require.Contains(t, said, "not UTF-8")
}

func TestAPasswordFileMustHoldOnePassword(t *testing.T) {
	for _, content := range []string{"", "\r\n", "user\npassword\n", strings.Repeat("x", 1<<20)} {
		dir := t.TempDir()
		file := filepath.Join(dir, "password")
		require.NoError(t, os.WriteFile(file, []byte(content), 0o600))
		var said bytes.Buffer
		require.Equal(t, exitFailed, Main(t.Context(), []string{"init", "--dir", filepath.Join(dir, "node"), "--chain-password-file", file}, io.Discard, &said))
		require.Contains(t, said.String(), "must hold")
	}
}
