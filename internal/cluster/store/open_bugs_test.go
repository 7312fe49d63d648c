package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAFlippedBitInTheLastReleasesLogIsTakenForItsEnd(t *testing.T) {
	files := usedStandalone(t, 1, 0)
	for path, content := range pebblesFiles(t, files) {
		if strings.HasSuffix(path, ".log") {
			require.NoError(t, replaceFile(files, path, []byte(strings.Replace(content, "row01", "row11", 1))))
		}
	}
	s, err := openStandalone(files, Whole)
	if err == nil {
		require.NoError(t, s.Close())
	}
	openbugs.Expect(t, "grit-2", err != nil, "the first start after 0.6.0 refuses a log with a flipped bit")
}
