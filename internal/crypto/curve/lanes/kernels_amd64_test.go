package lanes

import (
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

var tight = element{1<<52 - 1, 1<<52 - 1, 1<<52 - 1, 1<<52 - 1, 1<<49 - 1}

// stressed gives limbs at the ends of their range, which bytes from outside cannot be steered to.
func stressed(random *rand.Rand) (v elements) {
	p := element{0xffffefffffc2f, 1<<52 - 1, 1<<52 - 1, 1<<52 - 1, 1<<48 - 1}
	for l := range maxWidth {
		var e element
		for i, most := range tight {
			near := []uint64{0, most, most, p[i], 1 << random.IntN(52), random.Uint64()}
			e[i] = (near[random.IntN(len(near))] + []uint64{0, 0, 1, most}[random.IntN(4)]) & most
		}
		e = []element{e, e, e, e, e, tight, p, {}}[random.IntN(8)]
		v.set(l, &e)
	}
	return v
}

func TestKernelsOnExtremeLimbs(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		random, n := rand.New(rand.NewPCG(1, 1)), big.NewInt
		draw := func() points { return points{stressed(random), stressed(random), stressed(random)} }
		for range 4000 / m.width {
			p, q := draw(), draw()
			var mixed, sum, twice, field points
			var squares pair
			m.mul(&field.x, &p.x, &q.x)
			m.squareOne(&field.y, &p.x, 1)
			m.ySquared(&field.z, &p.x)
			m.squareTwo(&squares, &pair{p.x, p.y}, 2)
			m.add(&sum, &p, &q)
			m.addAffine(&mixed, &p, &q)
			m.double(&twice, &p)
			before := running{p.x, p.y, p.z, q.z}
			after, projected := before, points{}
			m.addEntry(&after, &after, &q)
			m.project(&projected, &before)
			for l := range m.width {
				same := func(name string, want *big.Int, v *elements) {
					got := v.lane(l)
					for i := range got {
						if got[i] > tight[i] {
							t.Fatalf("%s of %x and %x: limb %d is too large", name, p.lane(l), q.lane(l), i)
						}
					}
					if want.Cmp(got.big()) != 0 || want.Cmp(toBig(got.least())) != 0 {
						t.Fatalf("%s of %x and %x gave %x", name, p.lane(l), q.lane(l), got)
					}
				}
				x, y, z := p.x.lane(l).big(), p.y.lane(l).big(), p.z.lane(l).big()
				x2, y2 := q.x.lane(l).big(), q.y.lane(l).big()
				same("least", x, &p.x)
				same("mul", product(x, x2), &field.x)
				same("squareOne", product(x, x), &field.y)
				same("ySquared", total(product(x, x, x), n(7)), &field.z)
				same("squareTwo", product(x, x, x, x), &squares[0])
				same("squareTwo", product(y, y, y, y), &squares[1])
				// These are no points, so the formulas are checked as polynomials.
				for got, z2 := range map[*points]*big.Int{&sum: q.z.lane(l).big(), &mixed: n(1)} {
					xy, xz, yz := total(product(x, y2), product(x2, y)), total(product(x, z2), product(x2, z)), total(product(y, z2), product(y2, z))
					more, less := total(product(y, y2), product(n(21), z, z2)), total(product(y, y2), product(n(-21), z, z2))
					same("add's x", total(product(xy, less), product(n(-21), yz, xz)), &got.x)
					same("add's y", total(product(more, less), product(n(63), x, x2, xz)), &got.y)
					same("add's z", total(product(yz, more), product(n(3), x, x2, xy)), &got.z)
				}
				zzz := q.z.lane(l).big()
				run, rise := total(product(x2, z), product(n(-1), x)), total(product(y2, zzz), product(n(-1), y))
				x3 := total(product(rise, rise), product(n(-1), run, run, run), product(n(-2), x, run, run))
				same("addEntry's x", x3, &after.x)
				same("addEntry's y", total(product(rise, x, run, run), product(n(-1), rise, x3), product(n(-1), y, run, run, run)), &after.y)
				same("addEntry's zz", product(z, run, run), &after.zz)
				same("addEntry's zzz", product(zzz, run, run, run), &after.zzz)
				same("project's x", product(x, zzz), &projected.x)
				same("project's y", product(y, z), &projected.y)
				same("project's z", product(z, zzz), &projected.z)
				less := total(product(y, y), product(n(-63), z, z))
				same("double's x", product(n(2), x, y, less), &twice.x)
				same("double's y", total(product(less, total(product(y, y), product(n(21), z, z))), product(n(168), y, y, z, z)), &twice.y)
				same("double's z", product(n(8), y, y, y, z), &twice.z)
			}
			first, second := p, q
			m.add(&first, &first, &q)
			m.add(&second, &p, &second)
			for l := range m.width {
				require.True(t, first.lane(l) == sum.lane(l) && second.lane(l) == sum.lane(l), "an output may be an input")
			}
		}
	})
}

// A secret lives only in vector registers and memory. It could reach a branch or an address only
// through an instruction that writes a general register, a flag or a mask, so each of those is listed.
func TestKernelsCannotBranchOrIndexOnData(t *testing.T) {
	files, err := filepath.Glob("*.s")
	require.NoError(t, err)
	var source []byte
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		source = append(source, text...)
	}
	code := string(source)
	const (
		vector  = `[XYZ]\d+`
		operand = `(` + vector + `|\$0x\w+|\d*\((AX|BX|CX|DX|R8)\)|\w+<>(\+\d+)?\(SB\))`
		opcode  = `(VP(ADDQ|SUBQ|ANDQ?|OR|XORQ?|ERMD|MULUDQ|TERNLOGQ|S[LR][LA]V?Q|SRAD|ERMT2D|MULLQ|MADD52[LH]UQ|BROADCASTQ)` +
			`|V(FN?MADD231|SUB|BLENDV)PD|VBLENDVPS|VMOVDQ[AU](64)?)(\.BCST)?`
	)
	allowed := regexp.MustCompile(`^(` + opcode + ` (` + operand + `, )+` + operand +
		`|MOVQ \w+\+\d+\(FP\), [A-D]X|LEAQ (31|63)\(SP\), R8|ANDQ \$-(32|64), R8|PREFETCHT0 \(AX\)|DECQ CX|JNZ again|again:|VZEROUPPER|RET` +
		`|(//|#include|DATA|GLOBL|TEXT).*|)$`)
	require.Greater(t, strings.Count(code, "VPMADD52"), 1000)
	require.Greater(t, strings.Count(code, "VFMADD"), 500)
	for line := range strings.Lines(code) {
		if line = strings.Join(strings.Fields(line), " "); !allowed.MatchString(line) {
			t.Errorf("not known to be safe: %s", line)
		}
	}
}

func TestBaseTable(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		power := modelG
		for _, row := range m.base {
			want, twice := power, power.plus(power)
			for i := range baseMultiples {
				var words [8]uint64
				for n := range words {
					words[n] = uint64(row[2*n][i]) | uint64(row[2*n+1][i])<<32
				}
				x, y := modular.FromWords(words[0], words[1], words[2], words[3]), modular.FromWords(words[4], words[5], words[6], words[7])
				require.Equal(t, want, model{x, y})
				want = want.plus(twice)
			}
			power = power.times(modular.Small(1 << baseWindow))
		}
	})
}

func TestWideTable(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		power := modelG
		require.Len(t, m.wide, wideWindows<<(wideWindow-1))
		for row := range slices.Chunk(m.wide, wideLadder.multiples()) {
			want, twice := power, power.plus(power)
			for _, entry := range row {
				require.Equal(t, want, model(entry))
				want = want.plus(twice)
			}
			power = power.times(modular.Small(1 << wideWindow))
		}
	})
}

// The table has too many entries to check each by the model.
func TestWiderTable(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		power, table := modelG, m.makePublicTable(widerLadder).wide
		require.Len(t, table, widerLadder.windows*widerLadder.multiples())
		for row := range slices.Chunk(table, widerLadder.multiples()) {
			for i := 0; i < len(row); i += 1 + i/16 {
				require.Equal(t, power.times(modular.Small(uint64(2*i+1))), model(row[i]))
			}
			require.Equal(t, power.times(modular.Small(uint64(2*len(row)-1))), model(row[len(row)-1]))
			power = power.times(modular.Small(1 << widerWindow))
		}
	})
}
