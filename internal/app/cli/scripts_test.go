package cli

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/proc"
	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// lateNode withdraws at once, and loses the answer for an invoice.
type lateNode struct {
	splicedv1connect.UnimplementedNodeServiceHandler
	keys chan string
}

func (n lateNode) CreateInvoice(_ context.Context, r *pb.CreateInvoiceRequest) (*pb.CreateInvoiceResponse, error) {
	n.keys <- r.IdempotencyKey
	return nil, connect.NewError(connect.CodeDeadlineExceeded, io.EOF)
}

func (n lateNode) Withdraw(_ context.Context, r *pb.WithdrawRequest) (*pb.WithdrawResponse, error) {
	n.keys <- r.IdempotencyKey
	return &pb.WithdrawResponse{}, nil
}

func (lateNode) GetInfo(context.Context, *pb.GetInfoRequest) (*pb.GetInfoResponse, error) {
	return &pb.GetInfoResponse{History: "abc"}, nil
}

func (lateNode) NewAddress(context.Context, *pb.NewAddressRequest) (*pb.NewAddressResponse, error) {
	return &pb.NewAddressResponse{Address: "somewhere"}, nil
}

func (lateNode) GetChannel(context.Context, *pb.GetChannelRequest) (*pb.GetChannelResponse, error) {
	return &pb.GetChannelResponse{Channel: &pb.Channel{Status: pb.ChannelStatus_CHANNEL_STATUS_OPEN, Hint: &pb.Hint{}}}, nil
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// serveNode returns the flags that reach a stand-in for a node.
func serveNode(t *testing.T, node splicedv1connect.NodeServiceHandler) []string {
	dir := t.TempDir()
	_, handler := splicedv1connect.NewNodeServiceHandler(node)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	require.Zero(t, Main(t.Context(), []string{"init", "--dir", dir}, io.Discard, io.Discard))
	return []string{"--dir", dir, "--url", server.URL}
}

// onLateNode runs commands whose output goes to a full disk.
func onLateNode(t *testing.T) (run func(args ...string) (int, string), keys chan string) {
	node := lateNode{keys: make(chan string, 16)}
	flags := serveNode(t, node)
	return func(args ...string) (int, string) {
		var stderr bytes.Buffer
		status := Main(t.Context(), slices.Concat(flags, args), fullDisk{}, &stderr)
		return status, stderr.String()
	}, node.keys
}

func TestTheAdviceNamesTheHistoryOnlyOfAKeyThatWasMade(t *testing.T) {
	run, _ := onLateNode(t)
	_, made := run("invoice", "create")
	require.Contains(t, made, "--history abc")
	_, given := run("invoice", "create", "--key", "order-1")
	require.NotContains(t, given, "--history")
}

func TestAnInvoicesRetryKeyIsTheOneThatWasSent(t *testing.T) {
	run, keys := onLateNode(t)
	for _, flags := range [][]string{nil, {"--key", "order-1"}} {
		status, said := run(append([]string{"invoice", "create", "5sat"}, flags...)...)
		require.Equal(t, exitRetry, status)
		require.Len(t, keys, 1, said)
		require.Contains(t, said, `--key "`+<-keys+`"`)
	}
}

func TestAnAnswerThatCannotBeWrittenIsNoFailureToPay(t *testing.T) {
	run, keys := onLateNode(t)
	status, said := run("withdraw", "address", "5000sat")
	require.Zero(t, status)
	require.Len(t, keys, 1, said)
	require.Contains(t, said, <-keys)
	status, _ = run("address")
	require.Equal(t, exitFailed, status)
}

func TestAnUnwrittenHintIsAFailureAndAnUnwrittenInitIsNot(t *testing.T) {
	run, _ := onLateNode(t)
	status, _ := run("hint", "channel")
	require.Equal(t, exitFailed, status)
	for _, form := range []string{"--json=false", "--json"} {
		status, said := run("init", "--dir", t.TempDir(), form)
		require.Zero(t, status, said)
	}
}

func TestWhatCannotBeMeantIsRefusedBeforeAnyCall(t *testing.T) {
	run, keys := onLateNode(t)
	for command, want := range map[string]string{
		"withdraw \xff 5sat": "not UTF-8", "withdraw address 5sat --key \xff": "not UTF-8", "invoice create 0sat": "more than zero",
		"withdraw address all --dir=": "--dir: is empty", "init --restore=": "--restore: is empty", "pay invoice --fee-limit=": "--fee-limit: is empty",
		"pay invoice 0sat": "more than zero", "quote invoice 0sat": "more than zero", "withdraw address 5000sat --sat-per-vbyte 0": "at least 1",
	} {
		status, said := run(strings.Split(command, " ")...)
		require.Equal(t, exitFailed, status, command)
		require.Contains(t, said, want)
	}
	require.Empty(t, keys)
}

func TestNoCellOfAUsersTextIsAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"": "", "order-1": "order-1", "a;b": "a;b", "=6*7": "'=6*7", "A1;=6*7;": "A1;'=6*7;", "A2\t@x\n-1": "A2\t'@x\n'-1", `;"=1`: `';'"=1`,
	} {
		require.Equal(t, want, asText(text))
	}
}

func TestAStrangersTextIsNoFlagThatHarms(t *testing.T) {
	run, keys := onLateNode(t)
	for command, want := range map[string]string{
		"pay --url=http://127.0.0.1:1 2100sat": "must come before", "pay -h 2100sat": "help was asked", "withdraw --help=true 5000sat": "help was asked",
		"message verify node -hh --message text": "help was asked",
	} {
		status, said := run(strings.Split(command, " ")...)
		require.Equal(t, exitFailed, status, command)
		require.Contains(t, said, want)
	}
	run("invoice", "create", "5sat", "--description", "-h")
	require.Len(t, keys, 1)
	require.Zero(t, Main(t.Context(), []string{"pay", "--help"}, io.Discard, io.Discard))
}

func TestAKeyThatCannotBeAskedAboutHasNoAnswer(t *testing.T) {
	flags := serveNode(t, lateNode{})
	gone, err := proc.ReservePort() // A port that is merely closed may be given to another process.
	require.NoError(t, err)
	defer gone.Close()
	var said bytes.Buffer
	status := Main(t.Context(), []string{"--dir", flags[1], "--url", "http://" + gone.Addr, "--json", "withdraw", "address", "5000sat", "--key", "k"}, io.Discard, &said)
	require.Equal(t, exitRetry, status)
	require.Contains(t, said.String(), `"no_answer"`)
}

func TestTheExportHasNoControlCharacters(t *testing.T) {
	require.Equal(t, `order\x1b[2J`, asText("order\x1b[2J"))
}

func TestANumberWithALeadingZeroIsDecimal(t *testing.T) {
	policy, _, err := new(app).root().Find([]string{"policy"})
	require.NoError(t, err)
	require.NoError(t, policy.ParseFlags([]string{"--fee-ppm", "0250"}))
	require.Equal(t, "250", policy.Flag("fee-ppm").Value.String())
}
