package mobile_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	licenceFile = regexp.MustCompile(`(?i)^(licen[cs]e|copying)`)
	gnuLicence  = regexp.MustCompile(`(?i)GNU\s+(\w+\s+)?General\s+Public|SPDX-License-Identifier: [AL]?GPL`)
)

// An app in a store cannot let its users relink it, as the LGPL asks. So go-ethereum is held at 1.16.0; see docs/licences.md.
func TestNoCodeUnderTheGPLOrLGPLIsLinked(t *testing.T) {
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-buildvcs=false", "-deps", "-json=Dir,Module,GoFiles,CgoFiles", "../cmd/...").Output()
	require.NoError(t, err)
	checked := 0
	for packages := json.NewDecoder(bytes.NewReader(listed)); packages.More(); {
		var p struct {
			Dir    string
			Module *struct {
				Dir  string
				Main bool
			}
			GoFiles, CgoFiles []string
		}
		require.NoError(t, packages.Decode(&p))
		if p.Module == nil || p.Module.Main {
			continue
		}
		paths := nearestLicences(t, p.Dir, p.Module.Dir)
		for _, name := range slices.Concat(p.GoFiles, p.CgoFiles) {
			paths = append(paths, filepath.Join(p.Dir, name))
		}
		for _, path := range paths {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			assert.False(t, gnuLicence.Match(text[:min(len(text), 1000)]), "%s is under a GNU licence", path)
		}
		checked++
	}
	require.Greater(t, checked, 50)
}

// nearestLicences looks upward from a package's folder, as far as its module's.
func nearestLicences(t *testing.T, dir, root string) (paths []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, e := range entries {
		if !e.IsDir() && licenceFile.MatchString(e.Name()) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	if len(paths) == 0 && dir != root {
		return nearestLicences(t, filepath.Dir(dir), root)
	}
	assert.NotEmpty(t, paths, "%s has no licence", root)
	return paths
}
