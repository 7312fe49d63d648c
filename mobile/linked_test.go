package mobile_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Importing a package links all that its init reaches. .ci/bindings checks that no reflection keeps more alive.
func TestTheLibraryImportsNothingThatOnlyAServerRuns(t *testing.T) {
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-deps", "../cmd/libspliced").Output()
	require.NoError(t, err)
	require.Contains(t, string(listed), "spliced/phone\n")
	for imported := range strings.Lines(string(listed)) {
		for _, banned := range []string{
			"internal/app/cli", "internal/app/daemon", "internal/app/monitor", "internal/app/statuspage", "internal/app/splicekeeper", "internal/app/lnurlserver",
			"internal/lab/", "vault/postgres", "tower/service", "jackc/", "spf13/", "promhttp", "html/template", "net/http/pprof", "btcd/rpcclient",
		} {
			assert.NotContains(t, imported, banned)
		}
	}
}
