// Subscriptions and messages. See journal/pub-sub.md.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

size_t CountSubscriptions(const ClientSession& session, TopicKind kind);

// Replaces ExecuteRequest while `session.is_resp2_subscriber` is set.
Task<ReplyCondition> ExecuteSubscriberRequest(ClientSession& session, const Request& request,
                                              ReplyWriter& reply);

// Ends the subscriptions to shard channels whose slots have left the copy. Never returns.
Task<> UnsubscribeFromDepartedSlots(ClientPort& port);

}  // namespace pinkv
