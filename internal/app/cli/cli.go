// Package cli is the spliced command: it sets a node up, runs it, and drives it through its API.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/release"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Exit statuses.
const (
	exitFailed = 1
	// exitUnknown keeps a script from taking a payment that may have been made for a failed one.
	exitUnknown = 3
	// exitRetry is EX_TEMPFAIL of sysexits.h.
	exitRetry = 75
)

// app is the state of one invocation.
type app struct {
	stdout, stderr io.Writer

	dirFlag string
	url     string
	apiCert string
	json    bool
	timeout time.Duration
	// password is that of the seed, once an encrypted one has been read.
	passwordFile, password string
	// key is the command's idempotency key, if it has one.
	key string
	// keyGiven says that the user chose it, so that an earlier command may have had it too.
	keyGiven bool
	// keyOwner names the token whose key it is, if that is not the caller's.
	keyOwner string
	// history is the node's as of the key's first use, if that is known.
	history string
	// wantsHistory says that the command has made its key, and has yet to ask for that.
	wantsHistory bool
}

// Main runs one command line and returns its exit status.
func Main(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	a := &app{stdout: stdout, stderr: stderr}
	root := a.root()
	args = unpadded(args)
	if err := checkPlaces(root, args); err != nil {
		return a.report(err)
	}
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		return a.report(err)
	}
	return 0
}

// unpadded drops the spaces that come with a pasted value. A description or a message is the user's own text.
func unpadded(args []string) []string {
	args = slices.Clone(args)
	for i, arg := range args {
		attached := strings.HasPrefix(arg, "--description=") || strings.HasPrefix(arg, "--message=") || strings.HasPrefix(arg, "-m")
		if !attached && (i == 0 || !slices.Contains([]string{"--description", "--message", "-m"}, args[i-1])) {
			args[i] = strings.TrimSpace(arg)
		}
	}
	return args
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "spliced",
		Short: "A Lightning node that resizes live channels, hundreds in one transaction",
		Long: "A Lightning node that resizes live channels, hundreds in one transaction.\n\n" +
			"Amounts carry their unit: 25000sat, 1500msat or 0.01btc.\n" +
			"A CHANNEL is an alias or a channel id, as `spliced channels` shows them.",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: refuseEmptyFlags,
		Version:           release.Version(),
	}
	flags := root.PersistentFlags()
	flags.StringVarP(&a.dirFlag, "dir", "d", "", "the node's directory (default $SPLICED_DIR, or else ~/.spliced)")
	flags.StringVar(&a.url, "url", "", "the API to call (default: the one in the directory's settings)")
	flags.StringVar(&a.apiCert, "api-cert", "", "a `file` with the API's certificate, if no public authority has signed it (default: the one in the directory's settings)")
	flags.StringVar(&a.passwordFile, passwordFlag, "", "a `file` that holds the password of an encrypted seed (default $"+passwordVariable+", or else ask)")
	flags.BoolVar(&a.json, "json", false, "print JSON")
	flags.DurationVar(&a.timeout, "timeout", api.DefaultTimeout, "how long to wait for an answer")

	cobra.EnableCommandSorting = false
	for _, section := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Node:", []*cobra.Command{a.initCommand(), a.runCommand(), a.reloadCommand(), a.seedCommand(), a.tokenCommand(), a.auditCommand(), a.pageCommand(), a.lnurlServerCommand(), a.infoCommand(), a.clusterCommand(), a.backupCommand(), a.recoverCommand(), a.vaultCommand(), a.balanceCommand(), a.historyCommand(), a.eventsCommand(), a.webhookCommand(), a.messageCommand(), a.exportCommand(), a.reportCommand()}},
		{"On chain:", []*cobra.Command{a.addressCommand(), a.walletCommand(), a.descriptorsCommand(), a.transactionsCommand(), a.withdrawCommand(), a.bumpCommand()}},
		{"Channels:", []*cobra.Command{
			a.connectCommand(), a.disconnectCommand(), a.peersCommand(), a.openCommand(), a.channelsCommand(),
			a.channelCommand(), a.policyCommand(), a.closeCommand(), a.spliceCommand(), a.settlementCommand(),
		}},
		{"Payments:", []*cobra.Command{a.invoiceCommand(), a.offerCommand(), a.receivingCommand(), a.destinationCommand(), a.resolveCommand(), a.redeemCommand(), a.quoteCommand(), a.payCommand(), a.hintCommand(), a.keysendCommand(), a.paymentCommand(), a.paymentsCommand(), a.forwardsCommand(), a.graphCommand(), a.pruneCommand()}},
	} {
		root.AddGroup(&cobra.Group{ID: section.title, Title: section.title})
		for _, c := range section.commands {
			c.GroupID = section.title
			root.AddCommand(c)
		}
	}
	readDecimals(root)
	return root
}

// command takes its arguments from use, in which each word after the first is one: [X] may be left
// out, and X... may be repeated.
func command(use, short string) *cobra.Command {
	least, most := 0, 0
	for _, word := range strings.Fields(use)[1:] {
		most++
		if !strings.HasPrefix(word, "[") {
			least++
		}
	}
	return &cobra.Command{Use: use, Short: short, Args: func(c *cobra.Command, args []string) error {
		if len(args) < least || (len(args) > most && !strings.HasSuffix(use, "...")) {
			return fmt.Errorf("usage: %s", c.UseLine())
		}
		// An unset shell variable must not pass for an argument that was left out.
		if i := slices.Index(args, ""); i >= 0 {
			return fmt.Errorf("argument %d is empty; usage: %s", i+1, c.UseLine())
		}
		return nil
	}}
}

// refuseEmptyFlags does for flags what command does for arguments. It spares those for which empty is a value.
func refuseEmptyFlags(c *cobra.Command, _ []string) (err error) {
	c.Flags().Visit(func(f *pflag.Flag) {
		list, isList := f.Value.(pflag.SliceValue)
		empty := f.Value.Type() == "string" && f.Value.String() == "" || isList && strings.Join(list.GetSlice(), "") == ""
		if empty && !slices.Contains([]string{"description", "external-id", "page-token", "cursor", "chain-user", "hub-token"}, f.Name) {
			err = op.BadField("--"+f.Name, "is empty; give it a value, or leave it out")
		}
		if f.Name == feeRateFlag && strings.TrimPrefix(f.Value.String(), "-") == "0" { // The node would pay the market's rate.
			err = op.BadField("--"+f.Name, "must be at least 1")
		}
	})
	return err
}

// parent groups commands. Left to itself, cobra answers a mistyped one with help and success.
func parent(name, short string, children ...*cobra.Command) *cobra.Command {
	c := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(c *cobra.Command, _ []string) error { return c.Help() }}
	c.AddCommand(children...)
	return c
}

func (a *app) dir() (config.Dir, error) {
	if dir := cmp.Or(a.dirFlag, os.Getenv("SPLICED_DIR")); dir != "" {
		return config.Dir(dir), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("name a directory with --dir: %w", err)
	}
	return config.Dir(filepath.Join(home, ".spliced")), nil
}

// report prints a failure and returns the exit status.
func (a *app) report(err error) int {
	failure, isRemote := api.Describe(err), api.Detail(err) != nil
	if a.keyGiven && api.Unreached(err) { // Any other code would say that the key has moved no money.
		failure.Code, failure.Retryable = string(op.NoAnswer), true
	}
	if failure.Code == string(op.NoAnswer) {
		failure.Message += a.keyAdvice("To find out")
	}

	switch {
	case a.json:
		_ = writeJSON(a.stderr, failure) // There is nowhere left to report this.
	case !isRemote:
		// Only cobra's suggestions span lines.
		for line := range strings.Lines("spliced: " + strings.TrimSpace(err.Error())) {
			fmt.Fprintln(a.stderr, printable(strings.TrimSpace(line)))
		}
	default:
		fmt.Fprintln(a.stderr, "spliced:", printable(describe(failure)))
	}
	switch {
	case failure.Retryable:
		return exitRetry
	case failure.Code == string(op.OutcomeUnknown):
		return exitUnknown
	}
	return exitFailed
}

func describe(failure *pb.Error) string {
	if failure == nil {
		return ""
	}
	message, advice := failure.Message, ""
	if failure.Field != "" {
		message = failure.Field + ": " + message
	}
	if failure.Retryable {
		advice = fmt.Sprintf(", retryable after %v", time.Duration(failure.RetryAfterMs)*time.Millisecond)
	}
	return fmt.Sprintf("%s (%s%s)", message, failure.Code, advice)
}
