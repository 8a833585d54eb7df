package accountapi

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/auth"
)

const xmlContentType = "text/xml"

var namespaces = map[auth.Service]string{
	auth.ServiceIAM: "https://iam.amazonaws.com/doc/2010-05-08/", auth.ServiceSTS: "https://sts.amazonaws.com/doc/2011-06-15/",
}

// elements alternates names and values. A value is elements, a timestamp, or anything that fmt prints. A nil value omits its element.
type elements []any

// timestamp is a time in microseconds.
type timestamp int64

// makeMembers returns a list in the form of the query protocol.
func makeMembers[Item any](items []Item, describe func(Item) any) elements {
	members := elements{}
	for _, item := range items {
		members = append(members, "member", describe(item))
	}
	return members
}

func formatDocument(service auth.Service, root string, content elements) []byte {
	var buffer bytes.Buffer
	fmt.Fprintf(&buffer, "<%s xmlns=%q>", root, namespaces[service])
	content.writeTo(&buffer)
	fmt.Fprintf(&buffer, "</%s>", root)
	return buffer.Bytes()
}

func (e elements) writeTo(buffer *bytes.Buffer) {
	for index := 0; index < len(e); index += 2 {
		if e[index+1] == nil {
			continue
		}
		fmt.Fprintf(buffer, "<%s>", e[index])
		switch value := e[index+1].(type) {
		case elements:
			value.writeTo(buffer)
		case timestamp:
			buffer.WriteString(time.UnixMicro(int64(value)).UTC().Format(time.RFC3339))
		default:
			_ = xml.EscapeText(buffer, fmt.Append(nil, value)) // A buffer does not fail.
		}
		fmt.Fprintf(buffer, "</%s>", e[index])
	}
}

// omitEmpty returns the value of an optional element.
func omitEmpty(text string) any {
	if text == "" {
		return nil
	}
	return text
}
