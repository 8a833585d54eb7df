package access_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSystemObjectsDescribeTheNearestQuota(t *testing.T) {
	t.Parallel()
	const prefix = "/.system-d26a9498-cb7c-4a87-a44a-8ae204f5ba6c/"
	customer, root := createAccount(t, `"quota_bytes": 1000, `), getClusterRoot(t)
	limited, unowned := "/"+makeName("limited"), "/"+makeName("unowned")
	customer.callS3("PUT "+limited, "").requireSuccess()
	root.callS3("PUT "+unowned, "").requireSuccess()
	sharedCluster.RunCommand(t, "bucket", "set", limited[1:], "--quota", "500B")
	for _, bucket := range []string{customer.bucket, limited, unowned} {
		root.callS3("PUT "+bucket+"/key", "0123456789").requireSuccess()
	}
	readCapacity := func(bucket string) (values [3]int) {
		result := root.callS3("GET "+bucket+prefix+"capacity.xml", "").requireSuccess()
		for index, name := range []string{"Capacity", "Used", "Available"} {
			values[index], _ = strconv.Atoi(result.getValue(name))
		}
		return values
	}
	require.Equal(t, [3]int{1000, 20, 980}, readCapacity(customer.bucket))
	require.Equal(t, [3]int{500, 10, 490}, readCapacity(limited))
	unlimited := readCapacity(unowned)
	require.Positive(t, unlimited[2])
	require.Equal(t, [3]int{10 + unlimited[2], 10, unlimited[2]}, unlimited)

	info := customer.callS3("GET "+customer.bucket+prefix+"system.xml", "").requireSuccess()
	require.Equal(t, []string{`"1.0"`, "true", sharedCluster.Endpoints[0]},
		[]string{info.getValue("ProtocolVersion"), info.getValue("IAMSTS"), info.getValue("STSEndpoint")})
	require.Equal(t, "false", root.callS3("GET "+unowned+prefix+"system.xml", "").getValue("IAMSTS"))
	customer.callS3("GET "+unowned+prefix+"capacity.xml", "").requireDenial()
	customer.callS3("PUT "+customer.bucket+prefix+"system.xml", "").requireDenial()
	require.Equal(t, []string{"key"}, customer.callS3("GET "+customer.bucket, "").listValues("Key"))
}
