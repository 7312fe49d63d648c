package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/keys"
)

const alertRules = "../../monitoring/alerts.yml"

func readText(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestAlertsFireOnFaultsAndOnlyThen(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs promtool")
	}
	for _, args := range [][]string{{"check", "rules", alertRules}, {"test", "rules", "../../monitoring/alerts_test.yml"}} {
		output, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
}

func TestAlertsUseRealMetricsAndAreExplained(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "4", "--listen", clitest.FreeAddrs(3))
	for _, m := range hub { // Some metrics exist only with a routing peer.
		m.Edit("spliced.toml", "[settlement]", "[[named_peer]]\nid = '"+keys.NewRing(keys.Seed{1}).NodeID().String()+"'\nrouting = true\n[settlement]")
	}
	clitest.Start(hub...)
	var scraped string
	w.Until("one machine has the figures of the whole node", func() bool {
		scraped = ""
		for _, m := range hub {
			_, text := get(m, "/metrics", m.Text("token", "read-only"))
			scraped += text
		}
		return strings.Count(scraped, "\nspliced_census_age_seconds ") == 1
	})
	rules, advice := readText(t, alertRules), readText(t, "../../docs/alerts.md")
	for _, use := range regexp.MustCompile(`(spliced_\w+)(?:\{(\w+="\w+"))?`).FindAllStringSubmatch(rules, -1) {
		require.Regexp(t, `\n`+use[1]+`[ {].*`+use[2], scraped)
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		require.Contains(t, advice, "`"+alert[1]+"`")
	}
	manual := readText(t, "../../docs/monitoring.md")
	for _, name := range regexp.MustCompile(`# TYPE (spliced_\w+)`).FindAllStringSubmatch(scraped, -1) {
		require.Contains(t, manual, "`"+name[1])
	}
}
