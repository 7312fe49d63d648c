package release

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, "## "+Number, string(regexp.MustCompile(`(?m)^## \S+`).Find(changelog)))
}
