package phone

import "harborlane.example/spliced/internal/app/config"

// SetTower gives an existing node a watchtower, a new token for it, or [None], from its next start. The node gives the tower a key
// to each channel, which cannot be taken back. A Channel's Guard then says whether it is guarded.
func SetTower(dir, address, token string) error {
	return config.Dir(dir).SetTower(config.Keeper{Address: address, Token: token})
}
