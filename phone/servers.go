package phone

import "harborlane.example/spliced/internal/app/config"

// SetElectrum replaces the servers of a light phone from its next start. The lists mean what they do in [Chain].
func SetElectrum(dir string, independent, hubs []string) error {
	return config.Dir(dir).SetElectrum(independent, hubs)
}
