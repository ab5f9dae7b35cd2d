package api

import (
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// Revocation is the body and the response of POST /v1/revocations. It has one of Serial, Name and Host.
type Revocation struct {
	// Serial is hexadecimal.
	Serial string `json:"serial,omitempty"`
	// Name and Host select every certificate with that name or that host, if it was issued until Time.
	Name string    `json:"name,omitempty"`
	Host string    `json:"host,omitempty"`
	Time time.Time `json:"time,omitzero"`
}

// EnrollmentTokenRequest is the body of POST /v1/enrollment-tokens.
type EnrollmentTokenRequest struct {
	Service string `json:"service"`
	// Validity is an hour by default, and at most a day.
	Validity spec.Duration `json:"validity,omitempty"`
}
