package accountapi

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// keyOwner is a user, or the root of the account, with its keys.
type keyOwner struct {
	account *pb.Account
	// user is nil for the root.
	user *pb.User
	keys []*pb.AccessKey
}

func newEntityID(prefix string) string { return prefix + rand.Text()[:17] }

// findOwner reads the user with this name, or for an empty one the root. It returns nil if no user has the name.
func (c *call) findOwner(accountID, userName string) (*keyOwner, error) {
	records, err := c.service.store.QueryAccount(c.ctx, &pb.AccountQuery{AccountId: accountID, Query: &pb.AccountQuery_GetUser{GetUser: userName}})
	if err != nil || userName != "" && len(records.Users) == 0 {
		return nil, err
	}
	owner := &keyOwner{account: records.Account, keys: records.Keys}
	if userName != "" {
		owner.user = records.Users[0]
	}
	return owner, nil
}

func newMissingUserError(name string) error {
	return object.NewError(object.NoSuchEntity, "The user with name %.64s cannot be found.", name)
}

// requireUser authorizes the call on the user that UserName names. Without that parameter it is the caller, which may be the root.
func (q *queryCall) requireUser() (*keyOwner, error) {
	name := cmp.Or(q.parameters["UserName"], q.Principal.User.GetName())
	owner, err := q.findOwner(q.getAccountID(), name)
	switch {
	case err != nil:
		return nil, err
	case owner == nil:
		return nil, cmp.Or(q.authorizeResource(authorization.FormatARN(q.getAccountID(), "user/"+name)), newMissingUserError(name))
	case q.parameters["UserName"] == "" && owner.user.GetId() != q.Principal.User.GetId():
		return nil, newMissingUserError(name)
	}
	return owner, q.authorizeResource(owner.getARN())
}

func (o *keyOwner) getARN() string {
	if o.user == nil {
		return authorization.FormatARN(o.account.Id, "root")
	}
	return authorization.FormatUserARN(o.account.Id, o.user)
}

func (q *queryCall) describeUser(user *pb.User) any {
	return elements{"Path", user.Path, "UserName", user.Name, "UserId", user.Id, "Arn", authorization.FormatUserARN(q.getAccountID(), user),
		"CreateDate", timestamp(user.CreatedAtUs)}
}

func (q *queryCall) createUser() (elements, error) {
	user := &pb.User{Name: q.parameters["UserName"], Id: newEntityID("AIDA"), Path: q.getPath("Path"), CreatedAtUs: q.Now.UnixMicro()}
	if err := q.authorizeResource(authorization.FormatUserARN(q.getAccountID(), user)); err != nil {
		return nil, err
	}
	if existing, err := q.findOwner(q.getAccountID(), user.Name); err != nil {
		return nil, err
	} else if existing != nil {
		return nil, object.NewError(object.EntityAlreadyExists, "User with name %s already exists.", user.Name)
	}
	return elements{"User", q.describeUser(user)}, q.changeIdentities(&pb.IdentityChange{User: user})
}

func (q *queryCall) getUser() (elements, error) {
	owner, err := q.requireUser()
	switch {
	case err != nil:
		return nil, err
	case owner.user == nil:
		return elements{"User", elements{"UserId", owner.account.Id, "Arn", owner.getARN(), "CreateDate", timestamp(owner.account.CreatedAtUs)}}, nil
	default:
		return elements{"User", q.describeUser(owner.user)}, nil
	}
}

func (q *queryCall) readUserPage(page *pb.NamePage) ([]*pb.User, error) {
	records, err := q.queryAccount(&pb.AccountQuery{Query: &pb.AccountQuery_ListUsers{ListUsers: page}})
	return records.GetUsers(), err
}

func (q *queryCall) listUsers() (elements, error) {
	if err := q.admitRecordListing("user"); err != nil {
		return nil, err
	}
	var users []*pb.User
	err := visitRecords(q.parameters["Marker"], q.readUserPage, func(user *pb.User) bool {
		if user.Attachments = nil; strings.HasPrefix(user.Path, q.getPath("PathPrefix")) {
			users = append(users, user)
		}
		return len(users) <= q.getPageSize()
	})
	return formatPage(q, "Users", users, (*pb.User).GetName, q.describeUser), err
}

func (q *queryCall) deleteUser() (elements, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, err
	}
	if user := owner.user; len(user.KeyIds)+len(user.InlinePolicies)+len(user.Attachments) > 0 {
		return nil, object.NewError(object.DeleteConflict, "User %s still has %d access keys, %d inline policies and %d attached policies.",
			user.Name, len(user.KeyIds), len(user.InlinePolicies), len(user.Attachments))
	}
	return nil, q.changeIdentities(&pb.IdentityChange{User: owner.user, DeletesUser: true})
}

func (c *call) changeKey(owner *keyOwner, change *pb.AccessKeyChange, auditDetails ...any) error {
	auditDetails = append(auditDetails, "target_access_key", cmp.Or(change.Id, change.GetCreate().GetId()), "target_user", owner.user.GetName())
	_, err := c.changeAccount(&pb.AccountChange{AccountId: owner.account.Id, Change: &pb.AccountChange_ChangeKey{ChangeKey: change}}, auditDetails...)
	return err
}

// addKey stores key, which has its ID and secret, for owner.
func (c *call) addKey(owner *keyOwner, key *pb.AccessKey) error {
	key.CreatedAtUs = c.Now.UnixMicro()
	key.Name, key.UserName, key.UserId = owner.account.Name+"/"+cmp.Or(owner.user.GetName(), "root"), owner.user.GetName(), owner.user.GetId()
	return c.changeKey(owner, &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}})
}

func describeKey(key *pb.AccessKey) elements {
	status := "Active"
	if key.IsDisabled {
		status = "Inactive"
	}
	return elements{"UserName", omitEmpty(key.UserName), "AccessKeyId", key.Id, "Status", status, "CreateDate", timestamp(key.CreatedAtUs)}
}

func (q *queryCall) createAccessKey() (elements, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, err
	}
	key := systemstate.NewAccessKey("")
	err = q.addKey(owner, key)
	return elements{"AccessKey", append(describeKey(key), "SecretAccessKey", key.Secret)}, err
}

func (q *queryCall) listAccessKeys() (elements, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, err
	}
	return makePage(q, "AccessKeyMetadata", owner.keys, (*pb.AccessKey).GetId, func(key *pb.AccessKey) any { return describeKey(key) }), nil
}

// changeOwnedKey relies on a key never changing its owner.
func (q *queryCall) changeOwnedKey(change *pb.AccessKeyChange, auditDetails ...any) error {
	owner, err := q.requireUser()
	if err != nil {
		return err
	}
	if change.Id = q.parameters["AccessKeyId"]; !slices.ContainsFunc(owner.keys, func(key *pb.AccessKey) bool { return key.Id == change.Id }) {
		return object.NewError(object.NoSuchEntity, "The Access Key with id %.128s cannot be found.", change.Id)
	}
	return q.changeKey(owner, change, auditDetails...)
}

func (q *queryCall) updateAccessKey() (elements, error) {
	status := q.parameters["Status"]
	return nil, q.changeOwnedKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_SetDisabled{SetDisabled: status == "Inactive"}}, "status", status)
}

func (q *queryCall) deleteAccessKey() (elements, error) {
	return nil, q.changeOwnedKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Delete{Delete: true}})
}
