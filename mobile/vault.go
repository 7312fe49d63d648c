package mobile

import (
	"context"
	"encoding/json"
	"time"

	"harborlane.example/spliced/phone"
)

// restoreTimeout is the default for a call that downloads a wallet's whole state.
const restoreTimeout = 10 * time.Minute

// InspectVault returns a phone.VaultState as JSON, for the user to check before RestoreFromVault. The old device keeps the wallet.
func InspectVault(chain, words, passphrase string, timeoutMs int32) (string, error) {
	return withVault(chain, timeoutMs, func(ctx context.Context, c phone.Chain) (phone.VaultState, error) {
		stored, err := phone.ReadVault(ctx, c, phone.Phrase{Words: words, Passphrase: passphrase})
		if err != nil {
			return phone.VaultState{}, err
		}
		defer stored.Close()
		return stored.State(), nil
	})
}

// RestoreFromVault is Create for a wallet whose state is in the vault that chain names, and returns that state as InspectVault does.
// ifOpen is "resume" or "close" for a state that the old device has not sealed. If it is empty, such a state fails as a conflict.
func RestoreFromVault(dir, chain, words, passphrase, ifOpen string, timeoutMs int32) (string, error) {
	return withVault(chain, timeoutMs, func(ctx context.Context, c phone.Chain) (phone.VaultState, error) {
		return phone.RestoreFromVault(ctx, dir, c, phone.Phrase{Words: words, Passphrase: passphrase}, phone.IfOpen(ifOpen))
	})
}

func withVault(chain string, timeoutMs int32, do func(context.Context, phone.Chain) (phone.VaultState, error)) (state string, err error) {
	if timeoutMs <= 0 {
		timeoutMs = int32(restoreTimeout.Milliseconds())
	}
	ctx, cancel := within(context.Background(), timeoutMs)
	defer cancel()
	err = onChain(chain, func(c phone.Chain) error {
		found, err := do(ctx, c)
		if err != nil {
			return err
		}
		text, err := json.Marshal(found)
		state = string(text)
		return err
	})
	return state, err
}

// SetVault has the stopped node in dir enrol with a vault at its next start, or with "none" do without one. See phone.VaultChange.
func SetVault(dir, stateDir, words, passphrase, vault, token string, acceptRisk bool, timeoutMs int32) error {
	ctx, cancel := within(context.Background(), timeoutMs)
	defer cancel()
	options := phone.Options{Phrase: &phone.Phrase{Words: words, Passphrase: passphrase}, StateDir: stateDir}
	return failure(options.SetVault(ctx, dir, phone.VaultChange{Vault: vault, VaultToken: token, AcceptRisk: acceptRisk}))
}
