package service

// OfferWithdrawn is the event by which the service that issues offers has the peers' backups brought up to date.
type OfferWithdrawn struct{}
