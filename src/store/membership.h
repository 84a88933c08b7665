// How a store takes its place among the three. For the store's own thread.
//
// A store cannot tell whether its disk is old, so every start claims a new incarnation. A peer
// syncs the claim before it sends its holdings. From then on that peer's statuses carry the new
// incarnation, and no quorum pairs them with a status that the old one sent. So whatever was
// counted on the old incarnation is in the holdings of one of the two peers.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "store/context.h"
#include "store/replicas.h"
#include "store/slot_file.h"

namespace laggard::store {

// Empty if no store has used the folder, or the file is lost.
std::optional<Roster> read_roster(Disk& disk);
// Whether the folder is not the one that its store last wrote to. Its roster may be empty.
bool is_copy(Disk& disk, const Roster& roster);

class Membership {
 public:
  // How to take the runs in a peer's gossip.
  enum class Holdings {
    kStale,       // Sent before the peer knew this incarnation, or by a peer that has gone.
    kConfirming,  // The first that were not: all of it must be merged before serving.
    kLater,
  };

  class Owner {
   public:
    // These complete outgoing gossip.
    virtual void describe(Gossip& gossip) const = 0;
    virtual void add_run(const Replica& replica, Gossip& gossip) const = 0;
    virtual void on_joined() = 0;

   protected:
    ~Owner() = default;
  };

  // Throws Error if the folder is another store's, or another cluster's.
  Membership(Context& context, Replicas& replicas, Owner& owner);

  Holdings on_gossip(const net::Address& from, const Gossip& gossip, bool is_page);
  // After that: whether it is from a peer's latest incarnation.
  bool is_current(const Gossip& gossip) const;
  // The store that it is to replace knows where the other two are.
  void on_word_of_predecessor(const Report& report);
  // A peer whose connection has ended may come back empty, and then knows of no replacement.
  void on_link_lost(const net::Address& address);
  // Call once the holdings have been taken, and on every tick.
  void advance();
  void on_tick();
  net::Time idle_until() const;

  // Gossip ceases once all runs are level with both peers. Call this before one may cease to be. A
  // run's leader tells all stores of each record, so there is less hurry if it `has_leader`.
  void expect_change(bool has_leader);

  // Notes on disk that every run is recovered, for `laggard close`.
  void on_recovered();

  // Both peers have synced this incarnation and sent their holdings.
  bool joined() const { return joined_; }
  bool filling() const { return synced_.filling(); }
  // Set once another store has taken this one's place, or turns out to have its address.
  const std::optional<std::string>& retirement() const { return retirement_; }
  // Which peers it has yet to hear from, in words.
  std::string awaited() const;
  const Roster& synced() const { return synced_; }
  Gossip gossip() const;  // Without runs.

 private:
  struct Peer {
    net::Time heard_at{};
    std::optional<Member> confirmed_by;
    std::optional<net::Address> reply_to;
    std::optional<net::Time> asked_at;  // If its reply has yet to come.
    net::Time ask_after{};
    bool reply_may_ask = false;
    std::vector<std::string> reply_about;  // The runs in the page that it awaits a reply to.
    std::string paged_through;             // The last run in this store's last page to it.
    // Its incarnation whose whole list this store has, and the one that has this store's.
    std::optional<Member> listed_by;
    std::optional<Member> listed_to;
    // Its incarnation that was last sent a large list, and when that may get another.
    Member list_sent_to;
    net::Time list_after{};
    net::Time list_pause{};
    net::Address
        applies_at;  // Of a replacement that had not claimed this place when it last spoke.
    // What it has said of its folder since this store started.
    bool was_restored = false;
    bool was_blank = false;
    bool is_refilled =
        false;  // In its latest gossip, it has yet to recover an empty or old folder.
    bool has_lost_link = false;  // Since it last spoke.
    bool is_shunned = false;     // Both it and this store are replacements that are being filled.
    Members members;             // In its latest gossip, if it has sent any.
  };

  const net::Address& own_address() const;
  bool confirmed(uint32_t peer) const;
  bool needs_gossip(uint32_t peer) const;
  bool is_applicant() const;
  bool are_all_restored(const Gossip& replacements) const;
  void hear_as_applicant(const Gossip& gossip);
  bool leaves_place_for_now();
  void claim();
  Roster wanted() const;
  bool is_synced() const;
  void save(const Roster& roster);
  void tell_replaced(const Roster& before);
  net::Time next_announcement() const;
  void announce();
  bool is_link_busy(uint32_t peer) const;
  bool is_latest(uint32_t peer, const std::optional<Member>& member) const;
  bool takes_pages(uint32_t peer) const { return is_latest(peer, peers_[peer].listed_to); }
  // The earliest time for any gossip to that peer.
  net::Time send_after(uint32_t peer) const;
  Gossip gossip_for(uint32_t peer, bool wants_reply) const;
  Message whole_list(uint32_t peer, bool wants_reply) const;
  // A page has the runs in `about`, or else the next of those that are not level.
  Message next_message(uint32_t peer, bool wants_reply, const std::vector<std::string>& about);

  Context& context_;
  const uint32_t self_;
  const std::array<uint32_t, 2> others_;
  Replicas& replicas_;
  Owner& owner_;

  SlotFile file_;
  Roster synced_;
  bool saving_ = false;
  net::Time save_after_{};
  net::Time announce_at_{};

  bool replacing_ = false;
  std::optional<Member> claim_;
  std::optional<net::Time> claim_after_;                 // See leaves_place_for_now().
  std::array<net::Address, kStores> fellow_applicants_;  // That it is to fill itself from.
  std::array<Peer, kStores> peers_;
  bool joined_ = false;
  bool recovered_ = false;
  std::optional<std::string> retirement_;
};

}  // namespace laggard::store
