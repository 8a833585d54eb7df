package accountapi

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// These bound what a gateway loads and evaluates for one key.
const (
	maxInlineCount     = 20
	maxAttachmentCount = 20
)

// requireInlinePolicy returns the user and the index of the policy that PolicyName names. That is -1 only with mayBeAbsent.
func (q *queryCall) requireInlinePolicy(mayBeAbsent bool) (*pb.User, int, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, 0, err
	}
	name := q.parameters["PolicyName"]
	index := slices.IndexFunc(owner.user.InlinePolicies, func(document *pb.PolicyDocument) bool { return strings.EqualFold(document.Name, name) })
	if index < 0 && !mayBeAbsent {
		err = object.NewError(object.NoSuchEntity, "The user policy with name %s cannot be found.", name)
	}
	return owner.user, index, err
}

func (q *queryCall) putUserPolicy() (elements, error) {
	user, index, err := q.requireInlinePolicy(true)
	if err != nil {
		return nil, err
	}
	document := &pb.PolicyDocument{Name: q.parameters["PolicyName"]}
	if document.Content, err = q.compileDocument("PolicyDocument"); err != nil {
		return nil, err
	}
	if index >= 0 {
		user.InlinePolicies[index] = document
	} else if user.InlinePolicies = append(user.InlinePolicies, document); len(user.InlinePolicies) > maxInlineCount {
		return nil, object.NewError(object.LimitExceeded, "A user may have %d inline policies.", maxInlineCount)
	}
	return nil, q.changeIdentities(&pb.IdentityChange{User: user})
}

func (q *queryCall) getUserPolicy() (elements, error) {
	user, index, err := q.requireInlinePolicy(false)
	if err != nil {
		return nil, err
	}
	document := user.InlinePolicies[index]
	return elements{"UserName", user.Name, "PolicyName", document.Name, "PolicyDocument", encodeDocument(document.Content)}, nil
}

func (q *queryCall) listUserPolicies() (elements, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, err
	}
	describe := func(document *pb.PolicyDocument) any { return document.Name }
	return makePage(q, "PolicyNames", owner.user.InlinePolicies, (*pb.PolicyDocument).GetName, describe), nil
}

func (q *queryCall) deleteUserPolicy() (elements, error) {
	user, index, err := q.requireInlinePolicy(false)
	if err != nil {
		return nil, err
	}
	user.InlinePolicies = slices.Delete(user.InlinePolicies, index, index+1)
	return nil, q.changeIdentities(&pb.IdentityChange{User: user})
}

// prepareAttachment returns the user, the policy that PolicyArn names, and the index of its attachment or -1.
func (q *queryCall) prepareAttachment() (*pb.User, *managedPolicy, int, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, nil, 0, err
	}
	managed, err := q.findPolicy()
	if managed == nil {
		return nil, nil, 0, q.orMissingPolicy(err)
	}
	return owner.user, managed, slices.IndexFunc(owner.user.Attachments, func(attachment *pb.PolicyAttachment) bool { return attachment.Arn == managed.arn }), nil
}

// commitAttachment also replaces the policy, so that it cannot be deleted concurrently.
func (q *queryCall) commitAttachment(user *pb.User, managed *managedPolicy) error {
	change := &pb.IdentityChange{User: user}
	if !managed.isBuiltin {
		change.Policy = managed.ManagedPolicy
	}
	return q.changeIdentities(change)
}

func (q *queryCall) attachUserPolicy() (elements, error) {
	user, managed, index, err := q.prepareAttachment()
	if err != nil {
		return nil, err
	}
	if index < 0 {
		user.Attachments = append(user.Attachments, &pb.PolicyAttachment{Name: managed.Name, Arn: managed.arn, IsBuiltin: managed.isBuiltin})
		managed.AttachmentCount++
	}
	if len(user.Attachments) > maxAttachmentCount {
		return nil, object.NewError(object.LimitExceeded, "A user may have %d attached policies.", maxAttachmentCount)
	}
	return nil, q.commitAttachment(user, managed)
}

func (q *queryCall) detachUserPolicy() (elements, error) {
	user, managed, index, err := q.prepareAttachment()
	if err != nil {
		return nil, err
	}
	if index < 0 {
		return nil, object.NewError(object.NoSuchEntity, "Policy %s is not attached to user %s.", managed.arn, user.Name)
	}
	user.Attachments = slices.Delete(user.Attachments, index, index+1)
	managed.AttachmentCount--
	return nil, q.commitAttachment(user, managed)
}

func (q *queryCall) listAttachedUserPolicies() (elements, error) {
	owner, err := q.requireUser()
	if err != nil {
		return nil, err
	}
	attachments := slices.DeleteFunc(owner.user.Attachments, func(attachment *pb.PolicyAttachment) bool {
		_, resource, _ := strings.Cut(strings.TrimSuffix(attachment.Arn, attachment.Name), ":policy")
		return !strings.HasPrefix(resource, q.getPath("PathPrefix"))
	})
	return makePage(q, "AttachedPolicies", attachments, (*pb.PolicyAttachment).GetArn, func(attachment *pb.PolicyAttachment) any {
		return elements{"PolicyName", attachment.Name, "PolicyArn", attachment.Arn}
	}), nil
}
