package accountapi

import (
	"cmp"
	"errors"
	"regexp"
	"strconv"
	"time"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxSessionPolicySize  = 2 << 10
	defaultSessionSeconds = "3600"
	maxSessionSeconds     = 43_200
	// noAccountID stands for the account of a key that has only grants.
	noAccountID = "000000000000"
)

var stsOperations = map[string]queryOperation{
	"GetCallerIdentity": {"", (*queryCall).getCallerIdentity},
	"AssumeRole":        {"RoleArn RoleSessionName Policy? DurationSeconds?", (*queryCall).assumeRole},
	"GetSessionToken":   {"DurationSeconds?", (*queryCall).getSessionToken},
}

var rolePattern = regexp.MustCompile(`^arn:aws:iam::([0-9]{12}):role/(` + authorization.SelfRole + `|` + authorization.ProviderRole + `)$`)

func describeAssumedRole(session *pb.Session) (id, arn string) {
	return session.KeyId + ":" + session.Name, "arn:aws:sts::" + session.AccountId + ":assumed-role/" + session.Role + "/" + session.Name
}

func (q *queryCall) getCallerIdentity() (elements, error) {
	principal := q.Principal
	id, arn := cmp.Or(principal.User.GetId(), principal.GetAccountID()), principal.GetActor()
	if principal.Session.GetRole() != "" {
		id, arn = describeAssumedRole(principal.Session)
	} else if principal.Account == nil {
		id, arn = principal.Key.Id, authorization.FormatARN(noAccountID, "user/"+principal.Key.Id)
	}
	return elements{"UserId", id, "Account", cmp.Or(principal.GetAccountID(), noAccountID), "Arn", arn}, nil
}

func (q *queryCall) assumeRole() (elements, error) {
	arn := q.parameters["RoleArn"]
	match := rolePattern.FindStringSubmatch(arn)
	if match == nil {
		return nil, object.NewError(object.AccessDenied, "RoleArn is %.128q, but the only roles of an account are self and provider.", arn)
	}
	session := &pb.Session{AccountId: match[1], Role: match[2], Name: q.parameters["RoleSessionName"]}
	session.HasAccountScope = session.Role == authorization.ProviderRole && q.ClusterVersion >= clusterversion.Version6
	credentials, err := q.issueSession(session, arn)
	id, assumedARN := describeAssumedRole(session)
	return elements{"Credentials", credentials, "AssumedRoleUser", elements{"AssumedRoleId", id, "Arn", assumedARN}}, err
}

func (q *queryCall) getSessionToken() (elements, error) {
	credentials, err := q.issueSession(&pb.Session{AccountId: q.getAccountID()}, "*")
	return elements{"Credentials", credentials}, err
}

// authorizeSession needs no Allow, because the session has no more rights than its parent. It respects a Deny.
func (q *queryCall) authorizeSession(session *pb.Session, resource string) error {
	principal := q.Principal
	switch {
	case principal.Session != nil:
		return object.NewError(object.AccessDenied, "A session cannot create a session.")
	case session.Role == authorization.ProviderRole && !principal.Key.IsProvider:
		return object.NewError(object.AccessDenied, "Only a provider key may assume the role provider.")
	case session.Role == authorization.ProviderRole:
		_, err := q.findOwner(session.AccountId, "")
		if errors.Is(err, object.NotFound) {
			return object.NewError(object.AccessDenied, "No account has the ID %s.", session.AccountId)
		}
		return err
	case principal.Account == nil || session.AccountId != principal.Account.Id:
		return object.NewError(object.AccessDenied, "Only a key of the account may have a session with its own rights.")
	}
	decision, err := q.evaluateResource(resource)
	if decision == authorization.DeniedByPolicy {
		return q.newDenialError(resource, decision)
	}
	return err
}

func (q *queryCall) issueSession(session *pb.Session, resource string) (_ elements, err error) {
	if err := q.authorizeSession(session, resource); err != nil {
		return nil, err
	}
	text := cmp.Or(q.parameters["DurationSeconds"], defaultSessionSeconds)
	seconds, err := strconv.Atoi(text)
	if err != nil || seconds < 1 || seconds > maxSessionSeconds {
		return nil, object.NewError(object.AccessDenied, "DurationSeconds is %.32q, expected 1 to %d.", text, maxSessionSeconds)
	}
	if document, hasPolicy := q.parameters["Policy"]; len(document) > maxSessionPolicySize {
		return nil, object.NewError(object.AccessDenied, "Policy has %d bytes; the limit is %d.", len(document), maxSessionPolicySize)
	} else if hasPolicy {
		if session.Policy, err = q.compileDocument("Policy"); err != nil {
			return nil, err
		}
	}
	session.ExpiresAtUs = q.Now.Add(time.Duration(seconds) * time.Second).UnixMicro()
	issued, err := q.service.sessions.IssueSession(q.Principal.Key, session)
	q.response.AuditDetails = []any{"target_account", session.AccountId, "target_access_key", issued.KeyID, "parameters", q.parameters}
	return elements{"AccessKeyId", issued.KeyID, "SecretAccessKey", issued.Secret, "SessionToken", issued.Token, "Expiration", timestamp(session.ExpiresAtUs)}, err
}
