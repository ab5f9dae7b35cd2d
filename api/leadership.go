package api

// LeadershipTransfer is the body of POST /v1/leadership. In the response, From and To are the leaders before and after it.
type LeadershipTransfer struct {
	// From, if set, makes the request act only if that server leads.
	From string `json:"from,omitempty"`
	// To is a follower's address. The default is the one with the longest log.
	To string `json:"to,omitempty"`
}
