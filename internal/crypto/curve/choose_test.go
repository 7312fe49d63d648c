package curve

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const vectorName = "vector"

// altered is libsecp256k1 with a change to each result.
type altered struct{ change func(j *job) }

func (*altered) name() string { return vectorName }

func (a *altered) run(jobs []job) {
	libsecp{}.run(jobs)
	for i := range jobs {
		a.change(&jobs[i])
	}
}

func TestSelfTestCatchesEachKindOfFault(t *testing.T) {
	require.NoError(t, selfTest(libsecp{}))
	for k := range kinds {
		require.Error(t, selfTest(&altered{func(j *job) { j.ok = j.ok && j.kind != k }}), kindNames[k])
	}
	for name, fault := range map[string]func(j *job){
		"accepts any signature": func(j *job) { j.ok = j.ok || j.kind == kindVerify },
		"accepts any point":     func(j *job) { j.ok = j.ok || j.kind == kindValid },
		"accepts infinity":      func(j *job) { j.ok = j.ok || j.kind == kindTweakAdd },
		"wrong parity":          func(j *job) { j.p[0] ^= 1 },
		"wrong s":               func(j *job) { j.sig[63] ^= 1 },
	} {
		require.Error(t, selfTest(&altered{fault}), name)
	}
}

func TestChoiceOfBackend(t *testing.T) {
	sound, broken := &altered{func(*job) {}}, &altered{func(j *job) { j.ok = true }}
	mustNotRun := &altered{func(*job) { t.Error("ran a back end that is off or unsupported") }}
	for _, c := range []struct {
		want      string
		fast      backend
		supported bool
		chosen    backend
		err       string
	}{
		{"", sound, true, sound, ""},
		{"", broken, true, libsecp{}, ""},
		{"", mustNotRun, false, libsecp{}, ""},
		{libsecpName, mustNotRun, true, libsecp{}, ""},
		{vectorName, sound, true, sound, ""},
		{vectorName, broken, true, nil, "failed its self-test"},
		{vectorName, mustNotRun, false, nil, "this processor lacks"},
		{"off", mustNotRun, true, nil, `SPLICED_CURVE is "off"`},
	} {
		chosen, err := choose(c.want, []candidate{{c.fast, c.supported}})
		require.True(t, c.chosen == chosen, "%+v", c)
		if c.err == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, c.err)
		}
	}
}

type renamed struct{ backend }

func (renamed) name() string { return "second" }

func TestSecondBackendStandsIn(t *testing.T) {
	sound, broken := &altered{func(*job) {}}, &altered{func(j *job) { j.ok = true }}
	second := renamed{sound}
	for _, c := range []struct {
		want   string
		first  candidate
		chosen backend
	}{
		{"", candidate{sound, true}, sound},
		{"", candidate{sound, false}, second},
		{"", candidate{broken, true}, second},
		{"second", candidate{sound, true}, second},
		{vectorName, candidate{broken, true}, nil},
	} {
		chosen, err := choose(c.want, []candidate{c.first, {second, true}})
		require.True(t, c.chosen == chosen, "%+v", c)
		require.Equal(t, c.chosen == nil, err != nil)
	}
}

// Without this, a failed self-test would let the other tests pass on libsecp256k1.
func TestBackendInUse(t *testing.T) {
	want := libsecpName
	if len(vectors) > 0 {
		want = vectors[0].name()
	}
	want = cmp.Or(os.Getenv(backendVariable), want)
	t.Log("back end:", Backend())
	require.Equal(t, want, Backend())
}

func TestEnvironmentIsReadAtStartUp(t *testing.T) {
	start := func(value string) (string, error) {
		cmd := exec.Command(os.Args[0], "-test.run=^TestBackendInUse$", "-test.v")
		cmd.Env = append(os.Environ(), backendVariable+"="+value)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	out, err := start(libsecpName)
	require.NoError(t, err, out)
	require.Contains(t, out, "back end: libsecp256k1")
	for _, c := range vectors {
		out, err = start(c.name())
		require.NoError(t, err, out)
		require.Contains(t, out, "back end: "+c.name())
	}
	out, err = start("fastest")
	require.Error(t, err)
	require.Contains(t, out, `SPLICED_CURVE is "fastest", but must be libsecp256k1, avx512-ifma, avx2 or empty`)
}
