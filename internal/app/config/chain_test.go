package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChainServersAreCheckedAndWrittenBack(t *testing.T) {
	const head, fallback = "network = 'regtest'\n[chain]\n", "[[chain.fallback]]\nurl = ' http://b:1 '\npassword = 'p\"'\n"
	c, err := Parse([]byte(head + fallback))
	require.NoError(t, err)
	require.Equal(t, []Fallback{{URL: "http://b:1", Password: `p"`}}, c.Chain.Fallbacks)
	text, err := c.Text()
	require.NoError(t, err)
	again, err := Parse(text)
	require.NoError(t, err)
	require.Equal(t, c.Chain, again.Chain)

	for bad, want := range map[string]string{
		"max_tip_age = '7200'":                             "chain.max_tip_age",
		fallback + "[[chain.fallback]]\nurl = 'b:1'":       "chain.fallback[1].url",
		"[[chain.fallback]]\nurl = 'http://u:hunter2@b:1'": "use chain.fallback[0].user and chain.fallback[0].password",
		strings.Repeat(fallback, 9):                        "the limit is 8",
	} {
		_, err := Parse([]byte(head + bad))
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
