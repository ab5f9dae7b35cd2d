package server

import (
	"net/http"
	"net/http/pprof"
	runtimepprof "runtime/pprof"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/web"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// route is one entry of the route table.
type route struct {
	// pattern has the syntax of http.ServeMux.
	pattern string
	access  routeAccess
	handler http.Handler
}

// routeAccess says who may use a route. The zero value admits nobody.
type routeAccess struct {
	isPublic bool
	// tokenRole is the least role that the request's bearer token must have.
	tokenRole api.Role
	// needsOwner raises tokenRole to api.RoleOperator unless the policy has teams. The handler must check the caller's services.
	needsOwner bool
	// programRole, which is api.RoleImporter, api.RoleAdmitter or empty, is admitted too.
	programRole api.Role
	// allowsStaleToken checks the token against the local replica, so the route works
	// without a majority. A cut-off or recovering server may then accept a token that was revoked since.
	allowsStaleToken bool
	// needsBearerToken refuses the console's cookie, so that a script in its page can neither get a credential or a secret, nor grant itself a right.
	needsBearerToken bool
	// certificateRole is the role that the client certificate must have.
	certificateRole pki.Role
}

var (
	publicAccess     = routeAccess{isPublic: true}
	viewerAccess     = routeAccess{tokenRole: api.RoleViewer}
	proposerAccess   = routeAccess{tokenRole: api.RoleProposer}
	operatorAccess   = routeAccess{tokenRole: api.RoleOperator, needsBearerToken: true}
	resumeAccess     = routeAccess{tokenRole: api.RoleOperator}
	ownerAccess      = routeAccess{tokenRole: api.RoleProposer, needsOwner: true}
	enrollmentAccess = routeAccess{tokenRole: api.RoleProposer, needsOwner: true, needsBearerToken: true}
	importerAccess   = routeAccess{tokenRole: api.RoleOperator, programRole: api.RoleImporter, needsBearerToken: true}
	admitterAccess   = routeAccess{tokenRole: api.RoleProposer, programRole: api.RoleAdmitter}
	progressAccess   = routeAccess{tokenRole: api.RoleViewer, programRole: api.RoleAdmitter}
	identityAccess   = routeAccess{tokenRole: api.RoleViewer, programRole: api.RoleImporter, allowsStaleToken: true}
	monitorAccess    = routeAccess{tokenRole: api.RoleViewer, allowsStaleToken: true}
	signInCodeAccess = routeAccess{tokenRole: api.RoleViewer, allowsStaleToken: true, needsBearerToken: true}
	haltAccess       = routeAccess{tokenRole: api.RoleProposer, allowsStaleToken: true}
	relayAccess      = routeAccess{certificateRole: pki.RoleRelay}
	serverAccess     = routeAccess{certificateRole: pki.RoleServer}
	workerAccess     = routeAccess{certificateRole: pki.RoleWorker}
)

// listRoutes returns everything that the server's port serves.
func (s *Server) listRoutes() []route {
	return slices.Concat(s.listGateRoutes(), s.listClientRoutes(), s.listNodeRoutes())
}

// listGateRoutes returns the routes of rehearsals, rollouts and halts.
func (s *Server) listGateRoutes() []route {
	return []route{
		{"POST /v1/rehearsals", proposerAccess, selfIdempotentHandler{serveOnLeader(s, (*leaderState).submitRehearsal)}},
		{"GET /v1/rehearsals", viewerAccess, serveOnLeader(s, (*leaderState).listRehearsals)},
		{"POST /v1/rehearsals/cancel", proposerAccess, serveOnLeader(s, (*leaderState).cancelRehearsals)},
		{"GET /v1/rehearsals/{id}", viewerAccess, serveOnLeader(s, (*leaderState).getRehearsal)},
		{"GET /v1/rehearsals/{id}/input", viewerAccess, serveJSON(s.getRehearsalInput)},
		{"POST /v1/rehearsals/{id}/cancel", proposerAccess, selfIdempotentHandler{serveOnLeader(s, (*leaderState).cancelRehearsal)}},
		{"POST /v1/rehearsals/{id}/suggestions", proposerAccess, selfIdempotentHandler{serveOnLeader(s, (*leaderState).startSuggestions)}},
		{"GET /v1/rehearsals/{id}/suggestions", viewerAccess, serveOnLeader(s, (*leaderState).getSuggestions)},
		{"POST /v1/scans", proposerAccess, selfIdempotentHandler{serveOnLeader(s, (*leaderState).startScan)}},
		{"GET /v1/scans/{id}", viewerAccess, serveOnLeader(s, (*leaderState).getScan)},

		{"POST /v1/rollouts", proposerAccess, serveOnLeader(s, (*leaderState).startRollout)},
		{"GET /v1/rollouts", viewerAccess, serveJSON(s.listRollouts)},
		{"POST /v1/rollouts/resume", resumeAccess, serveDecision(s, s.resumeAllRollouts)},
		{"GET /v1/rollouts/{id}", progressAccess, serveJSON(s.getRollout)},
		{"GET /v1/rollouts/{id}/ownership", viewerAccess, serveJSON(s.getRolloutOwnership)},
		{"POST /v1/rollouts/{id}/resume", ownerAccess, s.requireRolloutOwner(s.serveIntervention(s.rollouts.ResumeRollout))},
		{"POST /v1/rollouts/{id}/abort", ownerAccess, s.requireRolloutOwner(s.serveIntervention(s.rollouts.AbortRollout))},
		{"POST /v1/rollouts/{id}/revert", ownerAccess, s.requireRolloutOwner(s.serveIntervention(s.rollouts.RevertRollout))},
		{"POST /v1/rehearsals/{id}/approve", ownerAccess, serveOnLeader(s, (*leaderState).approveChange)},
		{"GET /v1/approvals", viewerAccess, serveOnLeader(s, (*leaderState).listPendingApprovals)},
		{"GET /v1/outcomes", viewerAccess, serveOnLeader(s, (*leaderState).listOutcomes)},
		{"GET /v1/outcomes/{id}", viewerAccess, serveOnLeader(s, (*leaderState).getOutcome)},
		{"GET /v1/history", viewerAccess, serveJSON(s.getHistory)},
		{"GET /v1/config", viewerAccess, serveOnLeader(s, (*leaderState).getConfig)},
		{"GET /v1/config/export", viewerAccess, serveOnLeader(s, (*leaderState).exportConfig)},
		{"POST /v1/config/adopt", operatorAccess, serveOnLeader(s, (*leaderState).adoptConfig)},
		{"POST /v1/config/release", operatorAccess, serveDecision(s, s.releaseConfig)},
		{"POST /v1/halts", haltAccess, serveJSON(s.createHalt)},
		{"GET /v1/halts", monitorAccess, s.forwardIfUnrecovered(serveJSON(s.listHalts))},
		{"GET /v1/halts/{id}", monitorAccess, s.forwardIfUnrecovered(serveJSON(s.getHalt))},

		{"POST /v1/kubernetes/admissions", admitterAccess, unstoredResponseHandler{serveOnLeader(s, (*leaderState).admitObject)}},
		{"POST /v1/kubernetes/rollouts/{id}/abort", admitterAccess, serveOnLeader(s, (*leaderState).abortWorkloadRollout)},
		{"POST /v1/kubernetes/steps", admitterAccess, unstoredResponseHandler{serveOnLeader(s, (*leaderState).admitStep)}},
	}
}

// listClientRoutes returns the other routes that need no client certificate.
func (s *Server) listClientRoutes() []route {
	return []route{
		{"GET /healthz", publicAccess, serveJSON(s.checkLiveness)},
		{"GET /readyz", publicAccess, serveJSON(s.checkReadiness)},
		{"GET /metrics", monitorAccess, s.metrics.newHandler()},
		{"GET /debug/pprof/profile", operatorAccess, http.HandlerFunc(pprof.Profile)},
		{"GET /debug/pprof/{name}", operatorAccess, http.HandlerFunc(serveProfile)},
		{"GET /v1/status", monitorAccess, s.forwardIfUnrecovered(http.HandlerFunc(s.serveStatus))},

		{"POST /v1/chunks/missing", importerAccess, selfIdempotentHandler{serveJSON(s.findMissingChunks)}},
		{"PUT /v1/chunks/{digest}", importerAccess, selfIdempotentHandler{serveJSON(s.putChunk)}},
		{"GET /v1/chunks/{digest}", viewerAccess, http.HandlerFunc(s.serveChunk)},
		{"POST /v1/snapshots", importerAccess, serveJSON(s.createSnapshot)},
		{"POST /v1/snapshots/announce", importerAccess, selfIdempotentHandler{serveOnLeader(s, (*leaderState).announceSnapshot)}},
		{"POST /v1/snapshots/warm", importerAccess, selfIdempotentHandler{serveOnLeader(s, (*leaderState).warmSnapshot)}},
		{"POST /v1/snapshots/prune", importerAccess, serveJSON(s.pruneSnapshots)},
		{"GET /v1/snapshots", viewerAccess, serveJSON(s.listSnapshots)},
		{"GET /v1/snapshots/{id}", viewerAccess, serveJSON(s.getSnapshot)},
		{"DELETE /v1/snapshots/{id}", operatorAccess, serveJSON(s.deleteSnapshot)},

		{"GET /v1/policy", viewerAccess, serveJSON(s.getPolicy)},
		{"PUT /v1/policy", operatorAccess, serveJSON(s.applyPolicy)},

		{"POST /v1/tokens", operatorAccess, unstoredResponseHandler{serveJSON(s.createToken)}},
		{"GET /v1/tokens", operatorAccess, serveJSON(s.listTokens)},
		{"DELETE /v1/tokens/{id}", operatorAccess, serveJSON(s.revokeTokens)},

		{"POST /v1/enrollment-tokens", enrollmentAccess, unstoredResponseHandler{serveJSON(s.createEnrollmentToken)}},
		{"POST /v1/revocations", operatorAccess, serveOnLeader(s, (*leaderState).revokeCertificate)},
		{"POST /v1/leadership", operatorAccess, serveOnLeader(s, (*leaderState).transferLeadership)},
		{"GET /v1/backup", operatorAccess, http.HandlerFunc(s.serveBackup)},

		{"GET /{$}", publicAccess, web.NewHandler()},
		{"GET /assets/{name}", publicAccess, web.NewHandler()},
		{"POST /v1/sign-in-codes", signInCodeAccess, serveJSON(s.createSignInCode)},
		{"POST /v1/sign-in", publicAccess, limitPublicRequest(http.HandlerFunc(s.serveSignIn))},
		{"GET /v1/sign-in", publicAccess, serveJSON(s.describeSignIn)},
		{"POST /v1/sign-in/authorizations", publicAccess, limitPublicRequest(serveJSON(s.beginAuthorization))},
		{"POST /v1/sign-out", publicAccess, limitPublicRequest(http.HandlerFunc(s.serveSignOut))},
		{"GET /v1/identity", identityAccess, serveJSON(getIdentity)},
		{"GET /v1/activity", viewerAccess, serveOnLeader(s, (*leaderState).getActivity)},
		{"GET /v1/services", viewerAccess, serveOnLeader(s, (*leaderState).listServices)},
		{"GET /v1/services/{name}", viewerAccess, serveOnLeader(s, (*leaderState).getService)},
		{"GET /v1/rehearsals/search", viewerAccess, serveOnLeader(s, (*leaderState).searchRehearsals)},
		{"GET /v1/rehearsals/{id}/summary", viewerAccess, serveOnLeader(s, (*leaderState).getRehearsalOverview)},
		{"GET /v1/rehearsals/{id}/admission", viewerAccess, serveOnLeader(s, (*leaderState).getAdmission)},
		{"GET /v1/rehearsals/{id}/playback", viewerAccess, serveOnLeader(s, (*leaderState).getPlayback)},
		{"GET /v1/rehearsals/{id}/ablation", viewerAccess, serveOnLeader(s, (*leaderState).getAblation)},

		{"/v1/", viewerAccess, serveJSON(rejectUnknownEndpoint)},
	}
}

// listNodeRoutes returns the routes that need a client certificate.
func (s *Server) listNodeRoutes() []route {
	return []route{
		{"GET " + workerlink.SessionPath, workerAccess, http.HandlerFunc(s.serveWorker)},
		{"GET " + workerlink.ForwardedSessionPath, serverAccess, http.HandlerFunc(s.serveWorker)},
		{"GET " + workerlink.ChunkPath, workerAccess, http.HandlerFunc(s.serveWorkerChunks)},
		{"GET " + pushlink.WatchPath, relayAccess, s.serveRelayLink(s.hub.ServeWatch)},
		{"GET " + pushlink.LeaderWatchPath, relayAccess, s.serveRelayLink(s.forwardWatch)},
		{"GET " + pushlink.ForwardedWatchPath, serverAccess, s.serveRelayLink(s.hub.ServeWatch)},
		{"GET " + pushlink.PermitPath, relayAccess, s.serveRelayLink(s.hub.ServePermits)},
		{"GET " + trustlink.RelayPath, relayAccess, s.serveTrustLink(s.trust.SendTrust)},
		{"GET " + trustlink.WorkerPath, workerAccess, s.serveTrustLink(s.trust.SendTrust)},
		{"GET " + trustlink.EnrollmentPath, relayAccess, s.serveTrustLink(s.trust.AnswerEnrollment)},
		{"GET " + trustlink.RecoveryPath, relayAccess, s.serveTrustLink(s.trust.RepeatRevocations)},
		{"GET " + trustlink.WorkerRecoveryPath, workerAccess, s.serveTrustLink(s.trust.RepeatRevocations)},
		{"GET " + workerAddressesPath, serverAccess, serveOnLeader(s, (*leaderState).listWorkerAddresses)},
		{ledger.PeerPathPrefix, serverAccess, s.ledger.PeerHandler()},
		{blobstore.PeerPathPrefix, serverAccess, s.blobs.PeerHandler()},
	}
}

func (s *Server) newRouter() http.Handler {
	router := http.NewServeMux()
	for _, entry := range s.listRoutes() {
		handler := s.enforceAccess(entry.access, s.enforceIdempotency(entry))
		if entry.access.certificateRole == "" {
			handler = s.metrics.instrumentRoute(entry.pattern, handler)
		}
		router.Handle(entry.pattern, handler)
	}
	router.Handle("/", serveJSON(rejectUnknownEndpoint))
	return router
}

func rejectUnknownEndpoint(r *http.Request) (struct{}, error) {
	return struct{}{}, api.Errorf(api.CodeNotFound, "there is no endpoint %s %.200q", r.Method, r.URL.Path)
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	if runtimepprof.Lookup(r.PathValue("name")) == nil {
		serveJSON(rejectUnknownEndpoint).ServeHTTP(w, r)
		return
	}
	pprof.Index(w, r)
}
