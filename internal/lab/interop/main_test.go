package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborlane.example/spliced/internal/app/cli"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain"
)

// cliName is the name under which the test binary stands in for bitcoin-cli.
const cliName = "bitcoin-cli"

func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == cliName {
		os.Exit(bitcoinCLI(os.Args[1:]))
	}
	clitest.Main(m, func() {
		go profileOnSignal()
		os.Exit(cli.Main(context.Background(), os.Args[1:], os.Stdout, os.Stderr))
	})
}

// bitcoinCLI makes one call as Core Lightning asks for it: options and the method as arguments, then
// the parameters, as further arguments or on standard input. The exit status is the error's code.
func bitcoinCLI(args []string) int {
	options := map[string]string{}
	var words []string
	for _, arg := range args {
		if name, value, _ := strings.Cut(arg, "="); strings.HasPrefix(name, "-") {
			options[name] = value
		} else {
			words = append(words, arg)
		}
	}
	input, _ := io.ReadAll(os.Stdin)
	var params []any
	for _, line := range append(words[1:], strings.Fields(string(input))...) {
		if len(line) < 20 && json.Valid([]byte(line)) { // a hash can look like a long number
			params = append(params, json.RawMessage(line))
		} else {
			params = append(params, line)
		}
	}
	var result json.RawMessage
	rpc := chain.NewRPC("http://"+options["-rpcconnect"]+":"+options["-rpcport"], options["-rpcuser"], clitest.Password)
	var refusal *chain.RPCError
	switch err := rpc.Call(context.Background(), &result, words[0], params...); {
	case errors.As(err, &refusal):
		fmt.Printf("error code: %d\nerror message:\n%s\n", refusal.Code, refusal.Message)
		return -refusal.Code
	case err != nil:
		fmt.Println(err)
		return 1
	case len(result) > 0 && string(result) != "null":
		fmt.Println(strings.Trim(string(result), `"`))
	}
	return 0
}
