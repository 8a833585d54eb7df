package metadataclient

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// While the system range does not answer, a client asks searchFanOut nodes per searchInterval.
	searchFanOut   = 4
	searchInterval = 500 * time.Millisecond
	// maxHintedAddressCount bounds the addresses that accumulate between two calls of SetContacts.
	maxHintedAddressCount = 256
)

// exchangeContacts gives each side the contacts of the other.
var exchangeContacts = rpc.NewMethod[pb.Contacts, pb.Contacts](170, rpc.LaneCommand)

// contactList holds the addresses at which a client looks for the system range. Readers take no lock.
type contactList struct {
	joinAddresses []string
	// mutex serializes the writers of known and seedAddresses, and guards searchedAt.
	mutex sync.Mutex
	known atomic.Pointer[pb.Contacts]
	// seedAddresses are joinAddresses and every address in known.
	seedAddresses atomic.Pointer[[]string]
	// Requests and searches each rotate through seedAddresses, so that both reach every address.
	requestCursor, searchCursor atomic.Uint32
	searchedAt                  time.Time
}

func newContactList(joinAddresses []string) *contactList {
	list := &contactList{joinAddresses: joinAddresses}
	list.requestCursor.Store(rand.Uint32())
	list.searchCursor.Store(rand.Uint32())
	list.storeContacts(&pb.Contacts{})
	return list
}

// ListAddresses returns the distinct addresses in contacts, those of the system range first.
func ListAddresses(contacts *pb.Contacts) (addresses []string) {
	for _, replica := range contacts.GetSystemLocation().GetRange().GetReplicas() {
		addresses = append(addresses, replica.Address)
	}
	return mergeAddresses(addresses, contacts.GetMetadataAddresses())
}

func mergeAddresses(first, second []string) []string {
	isListed := make(map[string]bool, len(first)+len(second))
	return slices.DeleteFunc(slices.Concat(first, second), func(address string) bool {
		isDuplicate := isListed[address]
		isListed[address] = true
		return isDuplicate
	})
}

func (l *contactList) storeContacts(contacts *pb.Contacts) {
	l.known.Store(contacts)
	l.seedAddresses.Store(new(mergeAddresses(l.joinAddresses, ListAddresses(contacts))))
}

// isOwnCluster accepts any cluster until the node has joined one.
func (c *Client) isOwnCluster(contacts *pb.Contacts) bool {
	ownID := c.transport.GetClusterID()
	return contacts.GetClusterId() != 0 && (ownID == 0 || ownID == contacts.ClusterId)
}

// GetContacts returns what the client knows, which is read-only. Its cluster ID is 0 if it knows nothing.
func (c *Client) GetContacts() *pb.Contacts {
	known := c.contacts.known.Load()
	if !c.isOwnCluster(known) {
		return &pb.Contacts{}
	}
	return &pb.Contacts{ClusterId: known.ClusterId, SystemLocation: c.GetSystemLocation(), MetadataAddresses: known.MetadataAddresses}
}

// SetContacts replaces what the client knows with the controller's read-only contacts. They also
// replace a location with a higher generation, which is left from before a restore of the metadata disks.
func (c *Client) SetContacts(contacts *pb.Contacts) {
	c.contacts.mutex.Lock()
	defer c.contacts.mutex.Unlock()
	c.cache.replaceLocation(contacts.SystemLocation)
	if c.contacts.known.Load() != contacts {
		c.contacts.storeContacts(contacts)
	}
}

// MergeContacts adds a read-only hint, which may be stale, to what the client knows.
func (c *Client) MergeContacts(hint *pb.Contacts) {
	if !c.isOwnCluster(hint) {
		return
	}
	c.contacts.mutex.Lock()
	defer c.contacts.mutex.Unlock()
	c.cache.addLocations([]*pb.RangeLocation{hint.SystemLocation})
	addresses := mergeAddresses(ListAddresses(c.contacts.known.Load()), ListAddresses(hint))
	c.contacts.storeContacts(&pb.Contacts{ClusterId: hint.ClusterId, MetadataAddresses: addresses[max(0, len(addresses)-maxHintedAddressCount):]})
}

// ServeContacts makes server exchange contacts with the nodes and commands that call it.
func (c *Client) ServeContacts(server *rpc.Server) {
	exchangeContacts.HandleAsync(server, func(hint *pb.Contacts, payload buffer.Slice, reply rpc.Reply[*pb.Contacts]) {
		payload.Release()
		c.MergeContacts(hint)
		reply.Send(c.GetContacts(), nil)
	})
}

// StartExchange sends contacts to the node at address, and merges its answer in the background.
func (c *Client) StartExchange(address string, contacts *pb.Contacts) {
	exchangeContacts.Start(c.transport, address, contacts, buffer.Slice{}, func(hint *pb.Contacts, _ buffer.Slice, _ error) {
		c.MergeContacts(hint)
	})
}

// AnnounceToJoinNodes sends contacts to each join address that they lack. An erased node there knows
// only the other join nodes, and new nodes and commands know only that node.
func (c *Client) AnnounceToJoinNodes(contacts *pb.Contacts) {
	for _, address := range c.contacts.joinAddresses {
		if !slices.Contains(contacts.MetadataAddresses, address) {
			c.StartExchange(address, contacts)
		}
	}
}

// startSystemSearch asks the next seed nodes for the system range, unless it has just done so.
func (c *Client) startSystemSearch() {
	list := c.contacts
	list.mutex.Lock()
	isDue := time.Since(list.searchedAt) >= searchInterval
	if isDue {
		list.searchedAt = time.Now()
	}
	list.mutex.Unlock()
	if !isDue {
		return
	}
	addresses, contacts := *list.seedAddresses.Load(), c.GetContacts()
	for range min(searchFanOut, len(addresses)) {
		c.StartExchange(addresses[list.searchCursor.Add(1)%uint32(len(addresses))], contacts)
	}
}

// chooseSeedAddress returns the next seed address to which r has no attempt in flight, or "".
func (l *contactList) chooseSeedAddress(r *routedRequest) string {
	addresses := *l.seedAddresses.Load()
	for range addresses {
		if address := addresses[l.requestCursor.Add(1)%uint32(len(addresses))]; !r.isInFlight(address) {
			return address
		}
	}
	return ""
}
