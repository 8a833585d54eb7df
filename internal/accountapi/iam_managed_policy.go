package accountapi

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxVersionCount = 5
	// builtinAccountID is the account in the ARN of a built-in policy.
	builtinAccountID = "aws"
)

// managedPolicy is a stored or a built-in policy.
type managedPolicy struct {
	*pb.ManagedPolicy
	arn       string
	isBuiltin bool
}

func wrapPolicy(accountID string, record *pb.ManagedPolicy) *managedPolicy {
	return &managedPolicy{record, authorization.FormatARN(accountID, "policy"+record.Path+record.Name), accountID == builtinAccountID}
}

func makeBuiltinPolicy(name string) *managedPolicy {
	return wrapPolicy(builtinAccountID, &pb.ManagedPolicy{Name: name, Id: "ANPA" + strings.ToUpper(name), Path: "/", DefaultVersionId: "v1",
		Versions: []*pb.PolicyDocument{{Name: "v1", Content: authorization.GetBuiltinDocument(name)}}})
}

// findStoredPolicy returns nil if the account has no policy with this name.
func (q *queryCall) findStoredPolicy(name string) (*managedPolicy, error) {
	records, err := q.queryAccount(&pb.AccountQuery{Query: &pb.AccountQuery_GetPolicy{GetPolicy: name}})
	if len(records.GetPolicies()) == 0 {
		return nil, err
	}
	return wrapPolicy(q.getAccountID(), records.Policies[0]), err
}

// findPolicy returns nil unless a policy has exactly the ARN in PolicyArn.
func (q *queryCall) findPolicy() (*managedPolicy, error) {
	arn := q.parameters["PolicyArn"]
	name := arn[strings.LastIndexByte(arn, '/')+1:]
	if builtin := makeBuiltinPolicy(name); builtin.arn == arn && builtin.Versions[0].Content != nil {
		return builtin, nil
	}
	managed, err := q.findStoredPolicy(name)
	if managed == nil || managed.arn != arn {
		return nil, err
	}
	return managed, err
}

// orMissingPolicy returns err, or else the error for a PolicyArn that names nothing.
func (q *queryCall) orMissingPolicy(err error) error {
	return cmp.Or[error](err, object.NewError(object.NoSuchEntity, "Policy %.700s does not exist.", q.parameters["PolicyArn"]))
}

// requirePolicy authorizes the call on the policy that PolicyArn names.
func (q *queryCall) requirePolicy() (*managedPolicy, error) {
	if err := q.authorizeResource(fmt.Sprintf("%.700s", q.parameters["PolicyArn"])); err != nil {
		return nil, err
	}
	managed, err := q.findPolicy()
	if managed == nil {
		return nil, q.orMissingPolicy(err)
	}
	return managed, nil
}

// requireVersion is requirePolicy with the index of the version that VersionId names.
func (q *queryCall) requireVersion() (*managedPolicy, int, error) {
	managed, err := q.requirePolicy()
	if err != nil {
		return nil, 0, err
	}
	index := slices.IndexFunc(managed.Versions, func(version *pb.PolicyDocument) bool { return version.Name == q.parameters["VersionId"] })
	if index < 0 {
		err = object.NewError(object.NoSuchEntity, "Policy %s has no version %.32q.", managed.arn, q.parameters["VersionId"])
	}
	return managed, index, err
}

func (q *queryCall) commitPolicy(managed *managedPolicy, isDeletion bool) error {
	if managed.isBuiltin {
		return object.NewError(object.AccessDenied, "The built-in policy %s cannot be changed.", managed.arn)
	}
	return q.changeIdentities(&pb.IdentityChange{Policy: managed.ManagedPolicy, DeletesPolicy: isDeletion})
}

func (m *managedPolicy) describePolicy() any {
	return elements{"PolicyName", m.Name, "PolicyId", m.Id, "Arn", m.arn, "Path", m.Path, "DefaultVersionId", m.DefaultVersionId,
		"AttachmentCount", m.AttachmentCount, "PermissionsBoundaryUsageCount", 0, "IsAttachable", true, "Description", omitEmpty(m.Description),
		"CreateDate", timestamp(m.CreatedAtUs), "UpdateDate", timestamp(m.Versions[len(m.Versions)-1].CreatedAtUs)}
}

func (m *managedPolicy) describeVersion(version *pb.PolicyDocument) elements {
	return elements{"VersionId", version.Name, "IsDefaultVersion", version.Name == m.DefaultVersionId, "CreateDate", timestamp(version.CreatedAtUs)}
}

// addVersion appends the parameter PolicyDocument.
func (q *queryCall) addVersion(managed *managedPolicy, isDefault bool) (*pb.PolicyDocument, error) {
	content, err := q.compileDocument("PolicyDocument")
	managed.LastVersionNumber++
	version := &pb.PolicyDocument{Name: "v" + strconv.Itoa(int(managed.LastVersionNumber)), Content: content, CreatedAtUs: q.Now.UnixMicro()}
	if managed.Versions = append(managed.Versions, version); isDefault {
		managed.DefaultVersionId = version.Name
	}
	if err == nil && len(managed.Versions) > maxVersionCount {
		err = object.NewError(object.LimitExceeded, "A policy may have %d versions; delete one first.", maxVersionCount)
	}
	return version, err
}

func (q *queryCall) createPolicy() (elements, error) {
	managed := wrapPolicy(q.getAccountID(), &pb.ManagedPolicy{Name: q.parameters["PolicyName"], Id: newEntityID("ANPA"), Path: q.getPath("Path"),
		CreatedAtUs: q.Now.UnixMicro(), Description: strings.ToValidUTF8(q.parameters["Description"], "\uFFFD")})
	if err := q.authorizeResource(managed.arn); err != nil {
		return nil, err
	}
	if _, err := q.addVersion(managed, true); err != nil {
		return nil, err
	}
	if existing, err := q.findStoredPolicy(managed.Name); err != nil {
		return nil, err
	} else if existing != nil {
		return nil, object.NewError(object.EntityAlreadyExists, "A policy called %s already exists.", managed.Name)
	}
	return elements{"Policy", managed.describePolicy()}, q.commitPolicy(managed, false)
}

func (q *queryCall) getPolicy() (elements, error) {
	managed, err := q.requirePolicy()
	if err != nil {
		return nil, err
	}
	if managed.isBuiltin {
		err = q.countBuiltinAttachments([]*managedPolicy{managed})
	}
	return elements{"Policy", managed.describePolicy()}, err
}

// countBuiltinAttachments reads all users, because a built-in policy has no record.
func (q *queryCall) countBuiltinAttachments(builtins []*managedPolicy) error {
	return visitRecords("", q.readUserPage, func(user *pb.User) bool {
		for _, builtin := range builtins {
			if slices.ContainsFunc(user.Attachments, func(attachment *pb.PolicyAttachment) bool { return attachment.Arn == builtin.arn }) {
				builtin.AttachmentCount++
			}
		}
		return true
	})
}

func (q *queryCall) readPolicyPage(page *pb.NamePage) ([]*pb.ManagedPolicy, error) {
	records, err := q.queryAccount(&pb.AccountQuery{Query: &pb.AccountQuery_ListPolicies{ListPolicies: page}})
	return records.GetPolicies(), err
}

// listPolicies lists the stored policies by name, and then the built-in ones. A marker is the ARN of a policy in lower case.
func (q *queryCall) listPolicies() (elements, error) {
	if err := q.admitRecordListing("policy"); err != nil {
		return nil, err
	}
	var policies []*managedPolicy
	addPolicy := func(managed *managedPolicy) (needsMore bool) {
		if strings.HasPrefix(managed.Path, q.getPath("PathPrefix")) && (q.parameters["OnlyAttached"] != "true" || managed.AttachmentCount > 0) {
			policies = append(policies, managed)
		}
		return len(policies) <= q.getPageSize()
	}
	marker := q.parameters["Marker"]
	if q.parameters["Scope"] != "AWS" && !strings.HasPrefix(marker, authorization.FormatARN(builtinAccountID, "")) {
		if err := visitRecords(marker[strings.LastIndexByte(marker, '/')+1:], q.readPolicyPage, func(record *pb.ManagedPolicy) bool {
			return addPolicy(wrapPolicy(q.getAccountID(), record))
		}); err != nil {
			return nil, err
		}
	}
	if q.parameters["Scope"] != "Local" && len(policies) <= q.getPageSize() {
		var builtins []*managedPolicy
		for _, name := range authorization.ListBuiltinPolicies() {
			if builtin := makeBuiltinPolicy(name); strings.ToLower(builtin.arn) > marker {
				builtins = append(builtins, builtin)
			}
		}
		if err := q.countBuiltinAttachments(builtins); err != nil {
			return nil, err
		}
		for _, builtin := range builtins {
			addPolicy(builtin)
		}
	}
	return formatPage(q, "Policies", policies, func(managed *managedPolicy) string { return managed.arn }, (*managedPolicy).describePolicy), nil
}

func (q *queryCall) deletePolicy() (elements, error) {
	managed, err := q.requirePolicy()
	if err != nil {
		return nil, err
	}
	if managed.AttachmentCount > 0 || len(managed.Versions) > 1 {
		return nil, object.NewError(object.DeleteConflict, "Policy %s is attached to %d users, and has %d versions besides its default.",
			managed.arn, managed.AttachmentCount, len(managed.Versions)-1)
	}
	return nil, q.commitPolicy(managed, true)
}

func (q *queryCall) createPolicyVersion() (elements, error) {
	managed, err := q.requirePolicy()
	if err != nil {
		return nil, err
	}
	version, err := q.addVersion(managed, q.parameters["SetAsDefault"] == "true")
	if err != nil {
		return nil, err
	}
	return elements{"PolicyVersion", managed.describeVersion(version)}, q.commitPolicy(managed, false)
}

func (q *queryCall) getPolicyVersion() (elements, error) {
	managed, index, err := q.requireVersion()
	if err != nil {
		return nil, err
	}
	version := managed.Versions[index]
	return elements{"PolicyVersion", append(managed.describeVersion(version), "Document", encodeDocument(version.Content))}, nil
}

func (q *queryCall) listPolicyVersions() (elements, error) {
	managed, err := q.requirePolicy()
	if err != nil {
		return nil, err
	}
	// As in AWS, the newest version comes first.
	getKey := func(version *pb.PolicyDocument) string {
		number, _ := strconv.ParseUint(version.Name[1:], 10, 32)
		return fmt.Sprintf("%08x", ^uint32(number))
	}
	return makePage(q, "Versions", managed.Versions, getKey, func(version *pb.PolicyDocument) any { return managed.describeVersion(version) }), nil
}

func (q *queryCall) setDefaultPolicyVersion() (elements, error) {
	managed, index, err := q.requireVersion()
	if err != nil {
		return nil, err
	}
	managed.DefaultVersionId = managed.Versions[index].Name
	return nil, q.commitPolicy(managed, false)
}

func (q *queryCall) deletePolicyVersion() (elements, error) {
	managed, index, err := q.requireVersion()
	if err != nil {
		return nil, err
	}
	if managed.Versions[index].Name == managed.DefaultVersionId {
		return nil, object.NewError(object.DeleteConflict, "Version %s is the default of policy %s.", managed.DefaultVersionId, managed.arn)
	}
	managed.Versions = slices.Delete(managed.Versions, index, index+1)
	return nil, q.commitPolicy(managed, false)
}
